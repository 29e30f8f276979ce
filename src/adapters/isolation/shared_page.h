// A value that a process shares with a child, in which a strategy's stray writes can damage it.
#pragma once

#include <atomic>

#include "io/process.h"

namespace lomond {

template <typename Type>
class SharedPage {
 public:
  SharedPage() : file_(create_memory_file(sizeof(Content))), mapping_(file_.get(), true) { reset(); }
  // For the child. It closes the descriptor, so that no stray write to that can reach the page.
  explicit SharedPage(FileDescriptor file) : mapping_(file.get(), true) {}

  int get_descriptor() const { return file_.get(); }
  Type& operator*() const { return get_content().value; }
  Type* operator->() const { return &get_content().value; }

  // False once an overrun has reached the value from either side. Call it after reading the value.
  bool is_intact() const { return get_content().first_canary == kCanary && get_content().last_canary == kCanary; }
  void reset() { std::construct_at(&get_content()); }

 private:
  static constexpr std::uint64_t kCanary = 0x9B1F'62D4'7A0C'E385;

  struct Content {
    std::atomic<std::uint64_t> first_canary = kCanary;
    Type value{};
    std::atomic<std::uint64_t> last_canary = kCanary;
  };

  Content& get_content() const { return *mapping_.get_data<Content>(); }

  FileDescriptor file_;
  SharedMapping mapping_;
};

}  // namespace lomond
