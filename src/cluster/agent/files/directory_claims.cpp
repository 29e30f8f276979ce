#include "cluster/agent/files/directory_claims.h"

#include <fcntl.h>
#include <sys/utsname.h>

#include "base/error.h"
#include "base/hash.h"
#include "base/log.h"

namespace lomond {
namespace {

constexpr std::string_view kLaunchClaimPrefix = "launched-";
constexpr std::string_view kAttachmentClaimPrefix = "attached-";

Path get_claim_path(const Path& run_directory, std::string_view prefix, std::uint64_t hash) {
  return run_directory / fmt::format("{}{:016x}", prefix, hash);
}

std::vector<Path> list_claims(const Path& run_directory, std::string_view prefix) {
  std::vector<Path> paths;
  if (!std::filesystem::exists(run_directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(run_directory)) {
    if (entry.path().filename().native().starts_with(prefix)) paths.push_back(entry.path());
  }
  return paths;
}

void add_claim(const Path& run_directory, std::string_view prefix, std::uint64_t hash, bool replaces_others) try {
  const Path path = get_claim_path(run_directory, prefix, hash);
  if (!std::filesystem::exists(run_directory) || std::filesystem::exists(path)) return;
  const std::vector<Path> replaced_claims = replaces_others ? list_claims(run_directory, prefix) : std::vector<Path>();
  open_file(path, O_WRONLY | O_CREAT);
  for (const Path& claim : replaced_claims) std::filesystem::remove(claim);
  flush_directory(run_directory);
} catch (const std::exception& error) {
  log_error("{}", error.what());
}

}  // namespace

DirectoryId identify_directory(const Path& canonical_directory) {
  utsname system{};
  check_system_call(uname(&system), "uname");
  const std::string& path = canonical_directory.native();
  return {hash_bytes(to_bytes(path)), hash_bytes(to_bytes(system.nodename + path))};
}

void add_launch_claim(const Path& run_directory, DirectoryId directory) {
  add_claim(run_directory, kLaunchClaimPrefix, directory.path, true);
}

void add_attachment_claim(const Path& run_directory, DirectoryId directory) {
  add_claim(run_directory, kAttachmentClaimPrefix, directory.host_and_path, false);
}

bool has_launch_claim(const Path& run_directory) { return !list_claims(run_directory, kLaunchClaimPrefix).empty(); }

std::vector<std::string> list_claim_names(const Path& run_directory) {
  std::vector<std::string> names;
  for (const std::string_view prefix : {kLaunchClaimPrefix, kAttachmentClaimPrefix}) {
    for (const Path& claim : list_claims(run_directory, prefix)) names.push_back(claim.filename());
  }
  return names;
}

void remove_launch_claims(const Path& run_directory) {
  for (const Path& claim : list_claims(run_directory, kLaunchClaimPrefix)) std::filesystem::remove(claim);
}

bool release_claims(const Path& run_directory, DirectoryId directory) {
  std::filesystem::remove(get_claim_path(run_directory, kLaunchClaimPrefix, directory.path));
  std::filesystem::remove(get_claim_path(run_directory, kAttachmentClaimPrefix, directory.host_and_path));
  return has_launch_claim(run_directory) || !list_claims(run_directory, kAttachmentClaimPrefix).empty();
}

}  // namespace lomond
