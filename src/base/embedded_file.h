// Embeds files in the binary.
#pragma once

#include <string_view>

// Defines `const std::string_view name` as the content of `path`, which is relative to the repository root. Use it at
// namespace scope, and call lomond_embed_files in CMakeLists.txt so that a change to the file rebuilds the source.
#define LOMOND_EMBED_FILE(name, path)                                             \
  asm("/* " LOMOND_EMBEDDED_DIGEST " */ .pushsection .rodata\n" #name             \
      "Begin:\n"                                                                  \
      ".incbin \"" LOMOND_SOURCE_DIRECTORY "/" path "\"\n" #name                  \
      "End:\n"                                                                    \
      ".popsection");                                                             \
  extern "C" [[gnu::visibility("hidden")]] const char name##Begin[], name##End[]; \
  const std::string_view name(name##Begin, name##End)
