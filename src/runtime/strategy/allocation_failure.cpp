#include "runtime/strategy/allocation_failure.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "base/next_definition.h"
#include "runtime/strategy/clock_shift.h"

namespace lomond {
namespace {

constinit std::atomic<std::atomic<int>*> allocation_failure_flag = nullptr;

// Allocators probe for reserved huge pages, which most machines lack, and then use ordinary ones.
[[maybe_unused]] void* check_mapping(void* address, int flags) {
  if (address == MAP_FAILED && errno == ENOMEM && (flags & MAP_HUGETLB) == 0) record_allocation_failure();
  return address;
}

}  // namespace

void set_allocation_failure_flag(std::atomic<int>* flag) { allocation_failure_flag = flag; }

void record_allocation_failure() {
  if (std::atomic<int>* flag = allocation_failure_flag) *flag = 1;
}

}  // namespace lomond

// heap_fill.cpp wraps the other allocation functions.
#ifndef LOMOND_HAS_SANITIZER
extern "C" {

void* calloc(std::size_t count, std::size_t size) noexcept {
  return lomond::check_allocation(LOMOND_NEXT_DEFINITION(calloc)(count, size), std::min(count, size));
}

void* mmap(void* address, std::size_t size, int protection, int flags, int descriptor, off_t offset) noexcept {
  return lomond::check_mapping(LOMOND_NEXT_DEFINITION(mmap)(address, size, protection, flags, descriptor, offset),
                               flags);
}

void* mmap64(void* address, std::size_t size, int protection, int flags, int descriptor, off64_t offset) noexcept {
  return mmap(address, size, protection, flags, descriptor, offset);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                   void* argument) noexcept {
  const int error = lomond::create_thread(thread, attributes, start, argument);
  if (error == EAGAIN) lomond::record_allocation_failure();
  return error;
}

}  // extern "C"
#endif
