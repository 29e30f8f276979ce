#include "cluster/control/credentials.h"

#include "adapters/session/watermark_protocol.h"
#include "base/text.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxPasswordLength = 10;  // The width of the SoupBinTCP field.

// Comparing keyed hashes takes a time that reveals nothing about the password.
SecretKey digest_login(const SecretKey& key, const std::string& username, const std::string& password) {
  return derive_key(key, encode_value(std::string("client login"), to_uppercase(username), to_uppercase(password)));
}

}  // namespace

std::string read_password(const Path& path) {
  std::string password(trim_whitespace(decode_text_file(read_file(path))));
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (password.empty() || password.size() > kMaxPasswordLength || !std::ranges::all_of(password, is_printable)) {
    throw InputError("{} must hold a password of 1 to {} printable ASCII characters", path.string(),
                     kMaxPasswordLength);
  }
  return password;
}

Path get_password_path(const RunArchive& archive, const OutsideSession& session) {
  return session.password_file.empty() ? archive.get_directory() / (session.username + ".password")
                                       : Path(session.password_file);
}

std::vector<SecretKey> prepare_client_logins(const RunArchive& archive, const SecretKey& key) {
  std::vector<SecretKey> digests;
  for (const OutsideSession& session : archive.get_spec().sessions) {
    const Path path = get_password_path(archive, session);
    if (session.password_file.empty() && !std::filesystem::exists(path)) {
      replace_file_durably(path, make_strategy_login(generate_key(), 0).password + '\n', 0600);
    }
    digests.push_back(digest_login(key, session.username, read_password(path)));
  }
  return digests;
}

std::optional<std::size_t> authenticate_client(const NodeLaunch& launch, const std::string& username,
                                               const std::string& password) {
  const std::vector<SecretKey>& digests = launch.plan.login_digests;
  const auto position = std::ranges::find(digests, digest_login(launch.key, username, password));
  return position == digests.end() ? std::nullopt : std::optional<std::size_t>(position - digests.begin());
}

bool can_fetch_snapshots(const NodeLaunch& launch, const std::string& username, const std::string& password) {
  return authenticate_client(launch, username, password) || authenticate_strategy(launch.key, {username, password});
}

}  // namespace lomond
