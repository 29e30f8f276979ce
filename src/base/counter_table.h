// Counters in shared memory, which outlive the process that counts.
#pragma once

#include <array>
#include <string_view>

#include "base/counters.h"

namespace lomond {

// Zero bytes are an empty table. Any process may read it, while one thread at a time may add names.
class CounterTable {
 public:
  Counter& get_counter(std::string_view name);
  // In the order in which the names were added.
  std::vector<CounterValue> read_counters() const;

 private:
  struct Entry {
    std::string_view get_name() const;

    std::array<char, 56> name;  // Padded with zeros.
    Counter value;
  };

  std::array<Entry, 63> entries_;
  alignas(sizeof(Entry)) std::atomic<std::size_t> entry_count_;
};

// Makes get_counter return the counters of `table` from now on. Only the table lists them. It must stay mapped until
// the process ends.
void use_counter_table(CounterTable& table);

}  // namespace lomond
