#include "cluster/launcher/preflight/remote_tape.h"

#include "cluster/agent/remote_task.h"
#include "cluster/launcher/preflight/stored_tape_profile.h"
#include "io/scheduling.h"
#include "spec/tape_check.h"

namespace lomond {
namespace {

struct TapeSizeRequest {};
struct TapeFingerprintRequest {};

struct TapeHashRequest {
  std::size_t thread_count = 0;
};

struct TapeInspectionRequest {
  RunSpec spec;
  std::vector<Bytes> shared_inputs;
};

using TapeRequest = std::variant<TapeSizeRequest, TapeFingerprintRequest, TapeHashRequest, TapeInspectionRequest>;

Bytes encode_tape_request(const TapeRequest& request) { return encode_value(request); }

// Returns the StrategyErrors, slice_messages, and then each symbol with its activity.
Bytes answer_inspection(TapeInspectionRequest& request) {
  import_shared_inputs(request.shared_inputs);
  RunSpec& spec = request.spec;
  const StrategyErrors errors = find_tape_errors(spec);
  apply_default_shape(spec);
  Bytes output = encode_value(errors, spec.cluster.slice_messages);
  encode_tape_profile(read_tape_profile(spec.tape_path), output);
  return output;
}

}  // namespace

bool is_tape_remote(const RunSpec& spec, const Path& cluster_file) {
  std::error_code error;
  return !cluster_file.empty() && !std::filesystem::exists(spec.tape_path, error);
}

RemoteTape::RemoteTape(const RunSpec& spec, const ClusterFile& cluster)
    : TapeFile(spec.tape_path), secret_(cluster.secret), loss_timeout_(spec.cluster.failure_timeout) {
  for (const MachineSpec& machine : cluster.machines) {
    if (!machine.has_role(Role::kSequencer)) continue;
    machine_ = machine;
    try {
      size_ = decode_value<std::uint64_t>(run_task(encode_tape_request(TapeSizeRequest{})).value());
      return;
    } catch (const MachineLossError&) {
      continue;
    }
  }
  throw Error("the tape {} does not exist on this machine, and no machine with the role 'sequencer' answers",
              spec.tape_path);
}

std::optional<std::uint64_t> RemoteTape::read_fingerprint() const {
  return fetch_identity(encode_tape_request(TapeFingerprintRequest{}));
}

std::optional<std::uint64_t> RemoteTape::compute_hash(std::size_t thread_count,
                                                      const std::stop_token& stop_token) const {
  return fetch_identity(encode_tape_request(TapeHashRequest{thread_count}), stop_token);
}

TapeInspection RemoteTape::inspect_tape(RunSpec& spec) const {
  const Bytes output =
      run_task(encode_tape_request(TapeInspectionRequest{spec, export_shared_inputs(list_shared_inputs(spec))}))
          .value();
  Decoder decoder(output);
  reject_strategies(spec, decoder.read<StrategyErrors>());
  TapeInspection inspection{.slice_messages = decoder.read<std::uint32_t>()};
  inspection.profile = decode_tape_profile(decoder);
  return inspection;
}

std::optional<Bytes> RemoteTape::run_task(Bytes request, const std::stop_token& stop_token) const {
  Encoder(request).write(get_path().string());
  return run_remote_task(machine_, secret_, {.command = kTapeTaskCommand, .input = std::move(request)}, loss_timeout_,
                         [&] { return stop_token.stop_requested(); });
}

std::optional<std::uint64_t> RemoteTape::fetch_identity(Bytes request, const std::stop_token& stop_token) const {
  try {
    const std::optional<Bytes> output = run_task(std::move(request), stop_token);
    return output ? decode_value<std::optional<std::uint64_t>>(*output) : std::nullopt;
  } catch (const MachineLossError&) {
    return std::nullopt;
  }
}

void run_tape_task() {
  serve_task([](ByteSpan input, const Path&) {
    Decoder decoder(input);
    auto request = decoder.read<TapeRequest>();
    const TapeFile tape(decoder.read<std::string>());
    const auto answer_size = [&](TapeSizeRequest) {
      if (tape.read_fingerprint()) return encode_value(tape.get_size());
      throw InputError("the tape {} is a file neither on this sequencer machine nor on the launcher's",
                       tape.get_path().string());
    };
    const auto answer_fingerprint = [&](TapeFingerprintRequest) { return encode_value(tape.read_fingerprint()); };
    const auto answer_hash = [&](TapeHashRequest hash_request) {
      set_thread_class(ThreadClass::kBulk);
      return encode_value(tape.compute_hash(hash_request.thread_count, {}));
    };
    return std::visit(Overloaded{answer_size, answer_fingerprint, answer_hash,
                                 [](TapeInspectionRequest& inspection) { return answer_inspection(inspection); }},
                      request);
  });
}

}  // namespace lomond
