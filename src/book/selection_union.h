// The instruments that several consumers of one feed need together.
#pragma once

#include "book/slice.h"

namespace lomond {

// get_selection returns the SymbolSelection of an element of `consumers`.
SymbolSelection unite_selections(const auto& consumers, const auto& get_selection) {
  SymbolSelection united;
  for (const auto& consumer : consumers) {
    const SymbolSelection& selection = get_selection(consumer);
    united.is_all = united.is_all || selection.is_all;
    united.symbols.insert(united.symbols.end(), selection.symbols.begin(), selection.symbols.end());
  }
  std::ranges::sort(united.symbols, {}, &Symbol::get_bits);
  united.symbols.erase(std::ranges::unique(united.symbols).begin(), united.symbols.end());
  return united;
}

}  // namespace lomond
