#include "strategy_package/build_copies.h"

#include "strategy_package/mapped_file.h"

namespace lomond {

bool have_different_surroundings(const Path& left_path, const Path& right_path) {
  if (left_path == right_path || !is_build_archive(left_path)) return false;
  const MappedFile left_file(left_path);
  const MappedFile right_file(right_path);
  return left_file.get_content() != right_file.get_content() &&
         decode_build_archive(left_file.get_content(), left_path).is_location_dependent;
}

}  // namespace lomond
