// Lets hundreds of threads read through a few stores, each of which can have its own connections.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "journal/store.h"

namespace lomond {

class StorePool {
 public:
  StorePool(std::size_t store_count, const std::function<std::unique_ptr<JournalStore>()>& open_store);

  // Returns a read-only store that any thread may use. The pool outlives it.
  std::unique_ptr<JournalStore> open_store();

 private:
  class Handle;
  class Source;

  struct Entry {
    std::mutex mutex;  // Guards the store and its sources.
    std::unique_ptr<JournalStore> store;
  };

  std::vector<Entry> entries_;
  std::atomic<std::size_t> handle_count_ = 0;
};

}  // namespace lomond
