#include "cluster/agent/credentials.h"

#include "adapters/session/watermark_protocol.h"
#include "base/text/text.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxPasswordLength = 10;  // The width of the SoupBinTCP field.

// Comparing keyed hashes takes a time that reveals nothing about the password.
SecretKey digest_login(const SecretKey& key, const std::string& username, const std::string& password) {
  return derive_key(key, encode_value(std::string("client login"), to_uppercase(username), to_uppercase(password)));
}

void write_password(const Path& path, const std::string& password) {
  replace_file_durably(path, password + '\n', 0600);
}

// Encrypts or decrypts. The login's digest is the nonce, so no two passwords share a key stream.
std::string apply_key_stream(const SecretKey& key, const SecretKey& login_digest, std::string text) {
  const SecretKey stream = derive_key(key, encode_value(std::string("password key stream"), login_digest));
  for (std::size_t index = 0; index < text.size(); ++index)
    text[index] = static_cast<char>(text[index] ^ stream.at(index));
  return text;
}

}  // namespace

std::vector<std::string> list_usernames(const RunSpec& spec) {
  std::vector<std::string> usernames;
  usernames.reserve(spec.sessions.size());
  for (const OutsideSession& session : spec.sessions) usernames.push_back(session.username);
  return usernames;
}

std::string read_password(const Path& path) {
  const std::string content = read_file(path);
  std::string password;
  try {
    password = trim_whitespace(decode_text_file(content));
  } catch (const InputError& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (password.empty() || password.size() > kMaxPasswordLength || !std::ranges::all_of(password, is_printable)) {
    throw InputError("{} must hold a password of 1 to {} printable ASCII characters", path.string(),
                     kMaxPasswordLength);
  }
  return password;
}

Path get_password_path(const Path& output_directory, const OutsideSession& session) {
  return session.password_file.empty() ? output_directory / (session.username + ".password")
                                       : Path(session.password_file);
}

void prepare_client_logins(const Path& output_directory, const SecretKey& key, LaunchPlan& plan) {
  for (const OutsideSession& session : plan.cluster.record.spec.sessions) {
    const Path path = get_password_path(output_directory, session);
    const bool is_generated = session.password_file.empty();
    if (is_generated && !std::filesystem::exists(path))
      write_password(path, make_strategy_login(generate_key(), 0).password);
    const std::string password = read_password(path);
    const SecretKey& digest = plan.cluster.login_digests.emplace_back(digest_login(key, session.username, password));
    plan.encrypted_passwords.push_back(is_generated ? apply_key_stream(key, digest, password) : "");
  }
}

void restore_passwords(const Path& output_directory, const SecretKey& key, const LaunchPlan& plan) {
  for (std::size_t index = 0; index < plan.encrypted_passwords.size(); ++index) {
    if (plan.encrypted_passwords[index].empty()) continue;
    write_password(get_password_path(output_directory, plan.cluster.record.spec.sessions.at(index)),
                   apply_key_stream(key, plan.cluster.login_digests.at(index), plan.encrypted_passwords[index]));
  }
}

bool has_same_passwords(const Path& output_directory, const RunSpec& spec, const SecretKey& key,
                        const LaunchPlan& plan) {
  return std::ranges::equal(
      spec.sessions, plan.cluster.login_digests, [&](const OutsideSession& session, const SecretKey& digest) {
        const Path path = get_password_path(output_directory, session);
        return std::filesystem::exists(path) && digest_login(key, session.username, read_password(path)) == digest;
      });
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
