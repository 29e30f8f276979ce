// For the functions of the C library that this program wraps; cmake/exported_symbols.txt lists them.
#pragma once

#include <dlfcn.h>

// A pointer to the definition of `function` that the program's own hides.
#define LOMOND_NEXT_DEFINITION(function)                         \
  [] {                                                           \
    static void* const definition = dlsym(RTLD_NEXT, #function); \
    return reinterpret_cast<decltype(&(function))>(definition);  \
  }()
