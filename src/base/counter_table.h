// Counters in shared memory, which outlive the process that counts.
#pragma once

#include <array>
#include <string_view>

#include "base/counters.h"

namespace lomond {

// Zero bytes are an empty table, and an entry whose name has been overwritten is free again. Any process may read it,
// while one thread at a time may add names.
class CounterTable {
 public:
  Counter& get_counter(std::string_view name);
  std::vector<CounterValue> read_counters() const;

 private:
  struct Entry {
    // Returns an empty string for a free entry.
    std::string read_name() const;

    std::array<char, 52> name;  // Padded with zeros.
    std::atomic<std::uint32_t> name_checksum;
    Counter value;
  };

  std::array<Entry, 64> entries_;
};

// Makes get_counter return the counters of `table` from now on. Only the table lists them. It must stay mapped until
// the process ends.
void use_counter_table(CounterTable& table);

}  // namespace lomond
