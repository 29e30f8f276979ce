#include "base/counters.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>

#include "base/counter_table.h"
#include "base/error.h"
#include "base/hash.h"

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

std::uint32_t compute_name_checksum(std::string_view name) { return hash_bytes(to_bytes(name)) | 1; }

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

std::string CounterTable::Entry::read_name() const {
  const std::uint32_t checksum = name_checksum;
  if (checksum == 0) return "";
  const std::string text(name.data(), strnlen(name.data(), name.size()));
  return checksum == compute_name_checksum(text) ? text : "";
}

Counter& CounterTable::get_counter(std::string_view name) {
  if (const auto entry = std::ranges::find(entries_, name, &Entry::read_name); entry != entries_.end())
    return entry->value;
  const auto entry = std::ranges::find(entries_, "", &Entry::read_name);
  LOMOND_CHECK(entry != entries_.end() && name.size() <= sizeof(Entry::name), "counter {} does not fit its table",
               name);
  entry->name = {};
  name.copy(entry->name.data(), name.size());
  entry->value = 0;
  entry->name_checksum = compute_name_checksum(name);
  return entry->value;
}

std::vector<CounterValue> CounterTable::read_counters() const {
  std::vector<CounterValue> values;
  for (const Entry& entry : entries_) {
    const std::uint64_t value = entry.value;  // An overrun damages the name before the value.
    if (std::string name = entry.read_name(); !name.empty()) values.push_back({std::move(name), value});
  }
  return values;
}

}  // namespace lomond
