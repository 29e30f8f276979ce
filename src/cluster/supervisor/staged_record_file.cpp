#include "cluster/supervisor/staged_record_file.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/error.h"
#include "io/process.h"
#include "runtime/stream/staged_record.h"

namespace lomond {
namespace {

std::size_t get_staged_record_stride() { return (sizeof(StagedRecord) / getpagesize() + 1) * getpagesize(); }

}  // namespace

FileDescriptor create_staged_record_file(std::size_t session_count) {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_FSIZE, &limit), "getrlimit");
  return create_memory_file(std::min<std::size_t>(session_count * get_staged_record_stride(), limit.rlim_cur));
}

std::optional<std::size_t> find_staged_record_offset(int descriptor, std::size_t session_index) {
  const std::size_t file_size = check_system_call(lseek(descriptor, 0, SEEK_END), "lseek");
  const std::size_t offset = session_index * get_staged_record_stride();
  return offset + sizeof(StagedRecord) <= file_size ? std::optional(offset) : std::nullopt;
}

}  // namespace lomond
