#pragma once

#include <link.h>

#include <optional>
#include <string_view>

namespace lomond {

// Returns the file name of the loaded object that contains `address`, which is empty for the program itself. It is
// safe in a signal handler.
inline std::optional<std::string_view> find_library_name(void* address) {
  dl_find_object library{};
  if (_dl_find_object(address, &library) != 0) return std::nullopt;
  const std::string_view path = library.dlfo_link_map->l_name;
  return path.substr(path.rfind('/') + 1);
}

}  // namespace lomond
