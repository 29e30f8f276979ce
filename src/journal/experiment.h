// Temporary switches for the measurements in journal/journal-latency.md.
#pragma once

#include <cstdlib>

#define LOMOND_SWITCH(name, default_value)                                                                     \
  ([] {                                                                                                        \
    static const std::size_t value = getenv(name) ? std::strtoul(getenv(name), nullptr, 10) : (default_value); \
    return value;                                                                                              \
  }())
