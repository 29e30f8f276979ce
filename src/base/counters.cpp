#include "base/counters.h"

#include <map>
#include <mutex>

namespace lomond {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string, Counter> counters;
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

}  // namespace

Counter& get_counter(const std::string& name) {
  const std::scoped_lock lock(get_registry().mutex);
  return get_registry().counters[name];
}

std::vector<CounterValue> read_counters() {
  const std::scoped_lock lock(get_registry().mutex);
  std::vector<CounterValue> values;
  for (const auto& [name, counter] : get_registry().counters) values.push_back({name, counter});
  return values;
}

}  // namespace lomond
