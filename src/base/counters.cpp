#include "base/counters.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <span>

#include "base/counter_table.h"
#include "base/error.h"

namespace lomond {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string, Counter> counters;
  CounterTable* table = nullptr;
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

}  // namespace

Counter& get_counter(const std::string& name) {
  const std::scoped_lock lock(get_registry().mutex);
  CounterTable* table = get_registry().table;
  return table != nullptr ? table->get_counter(name) : get_registry().counters[name];
}

std::vector<CounterValue> read_counters() {
  const std::scoped_lock lock(get_registry().mutex);
  std::vector<CounterValue> values;
  for (const auto& [name, counter] : get_registry().counters) values.push_back({name, counter});
  return values;
}

void use_counter_table(CounterTable& table) {
  const std::scoped_lock lock(get_registry().mutex);
  get_registry().table = &table;
}

std::string_view CounterTable::Entry::get_name() const { return {name.data(), strnlen(name.data(), name.size())}; }

Counter& CounterTable::get_counter(std::string_view name) {
  const std::size_t entry_count = entry_count_;
  for (Entry& entry : std::span(entries_).first(std::min(entry_count, entries_.size()))) {
    if (entry.get_name() == name) return entry.value;
  }
  LOMOND_CHECK(entry_count < entries_.size() && name.size() <= sizeof(Entry::name),
               "counter {} does not fit a table with entry_count={}", name, entry_count);
  Entry& entry = entries_[entry_count];
  entry.name = {};
  name.copy(entry.name.data(), name.size());
  entry_count_ = entry_count + 1;
  return entry.value;
}

std::vector<CounterValue> CounterTable::read_counters() const {
  std::vector<CounterValue> values;
  for (const Entry& entry : std::span(entries_).first(std::min(entry_count_.load(), entries_.size()))) {
    values.push_back({std::string(entry.get_name()), entry.value});
  }
  return values;
}

}  // namespace lomond
