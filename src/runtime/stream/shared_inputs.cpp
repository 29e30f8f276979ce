#include "runtime/stream/shared_inputs.h"

#include <fcntl.h>

#include <deque>
#include <map>
#include <mutex>

#include "base/error.h"
#include "base/hash.h"
#include "io/process.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxInlineInputSize = 1024;

SharedInput identify_input(ByteSpan content) { return {hash_bytes(content), content.size()}; }

Path get_input_path(const Path& run_directory, SharedInput input) {
  return run_directory / kInputsDirectoryName / fmt::format("{:016x}", input.hash);
}

class SharedInputStore {
 public:
  void add_content(SharedInput input, ByteSpan content) {
    const std::scoped_lock lock(mutex_);
    if (!contents_.contains(input)) contents_[input] = copies_.emplace_back(content.begin(), content.end());
  }

  void add_run_directory(const Path& directory) {
    const std::scoped_lock lock(mutex_);
    run_directories_.insert(directory);
  }

  ByteSpan read_content(SharedInput input) {
    const std::scoped_lock lock(mutex_);
    if (const auto found = contents_.find(input); found != contents_.end()) return found->second;
    for (const Path& directory : run_directories_) {
      const Path path = get_input_path(directory, input);
      if (std::error_code error; std::filesystem::file_size(path, error) != input.size || error) continue;
      const SharedMapping& mapping = mappings_.emplace_back(open_file(path, O_RDONLY).get(), false);
      const ByteSpan content(mapping.get_data(), input.size);
      if (identify_input(content) == input) return contents_[input] = content;
      mappings_.pop_back();
    }
    throw Error("the run's file {} is missing or damaged; the command that created the run restores it",
                get_input_path({}, input).string());
  }

 private:
  std::mutex mutex_;
  std::set<Path> run_directories_;
  std::map<SharedInput, ByteSpan> contents_;
  std::deque<Bytes> copies_;
  std::deque<SharedMapping> mappings_;
};

SharedInputStore& get_shared_input_store() {
  static SharedInputStore store;
  return store;
}

template <typename Environment>
auto list_distributions(Environment& environment) {
  return std::array{&environment.order_delay,    &environment.report_delay, &environment.feed_delay,
                    &environment.recovery_delay, &environment.timer_delay,  &environment.compute_delay};
}

ByteSpan get_sample_bytes(const std::vector<Duration>& samples) {
  return {reinterpret_cast<const std::uint8_t*>(samples.data()), samples.size() * sizeof(Duration)};
}

std::span<const Duration> read_distribution_values(const DelayDistribution& distribution) {
  const ByteSpan content =
      read_shared_input(distribution.shared_samples ? *distribution.shared_samples
                                                    : add_shared_input(get_sample_bytes(distribution.values)));
  return {reinterpret_cast<const Duration*>(content.data()), content.size() / sizeof(Duration)};
}

void check_delay_samples(std::span<const Duration> samples) {
  const auto is_in_range = [](Duration delay) { return delay >= 0 && delay <= kMaxDelay; };
  if (samples.empty() || !std::ranges::all_of(samples, is_in_range)) {
    throw Error("malformed input: {} delay samples are not all from 0 to {} ns", samples.size(), kMaxDelay);
  }
}

}  // namespace

SharedInput add_shared_input(ByteSpan content) {
  const SharedInput input = identify_input(content);
  get_shared_input_store().add_content(input, content);
  return input;
}

void add_shared_inputs_of_run(const Path& run_directory) {
  get_shared_input_store().add_run_directory(std::filesystem::absolute(run_directory));
}

ByteSpan read_shared_input(SharedInput input) { return get_shared_input_store().read_content(input); }

std::vector<Bytes> export_shared_inputs(const SharedInputSet& inputs) {
  std::vector<Bytes> contents;
  for (const SharedInput input : inputs) append_bytes(contents.emplace_back(), read_shared_input(input));
  return contents;
}

void import_shared_inputs(const std::vector<Bytes>& contents) {
  for (const Bytes& content : contents) add_shared_input(content);
}

void write_shared_inputs(const SharedInputSet& inputs, const Path& run_directory) {
  std::filesystem::create_directories(run_directory / kInputsDirectoryName);
  flush_directory(run_directory);
  for (const SharedInput input : inputs) {
    replace_file_durably(get_input_path(run_directory, input), to_text(read_shared_input(input)));
  }
}

void share_large_inputs(DelayDistribution& distribution) {
  const ByteSpan content = get_sample_bytes(distribution.values);
  if (content.size() > kMaxInlineInputSize) distribution = {distribution.kind, {}, add_shared_input(content)};
}

void share_large_inputs(Parameter& parameter) {
  if (!parameter.file_content || parameter.file_content->size() <= kMaxInlineInputSize) return;
  parameter.shared_file = add_shared_input(to_bytes(*parameter.file_content));
  parameter.file_content.reset();
}

void share_large_inputs(SessionConfig& config) {
  for (DelayDistribution* distribution : list_distributions(config.environment)) share_large_inputs(*distribution);
  for (Parameter& parameter : config.strategy.parameters) share_large_inputs(parameter);
}

SharedInputSet list_shared_inputs(const StrategyConfig& strategy) {
  SharedInputSet inputs;
  for (const Parameter& parameter : strategy.parameters) {
    if (parameter.shared_file) inputs.insert(*parameter.shared_file);
  }
  return inputs;
}

SharedInputSet list_shared_inputs(const SessionConfig& config) {
  SharedInputSet inputs = list_shared_inputs(config.strategy);
  for (const DelayDistribution* distribution : list_distributions(config.environment)) {
    if (distribution->shared_samples) inputs.insert(*distribution->shared_samples);
  }
  return inputs;
}

void check_shared_inputs(const SessionConfig& config) {
  for (const SharedInput input : list_shared_inputs(config)) read_shared_input(input);
}

std::span<const Duration> read_delay_samples(const DelayDistribution& distribution) {
  const std::span samples = read_distribution_values(distribution);
  check_delay_samples(samples);
  return samples;
}

TimedSamples read_timed_samples(const DelayDistribution& distribution) {
  const std::span values = read_distribution_values(distribution);
  const TimedSamples samples{values.first(values.size() / 2), values.last(values.size() / 2)};
  check_delay_samples(samples.delays);
  if (!std::ranges::is_sorted(samples.times) || samples.times.front() < 0 || samples.times.back() > 86'400 * kSecond)
    throw Error("malformed input: the times of {} delay samples are not sorted times of day", samples.times.size());
  return samples;
}

std::optional<std::string_view> read_parameter_file(const Parameter& parameter) {
  if (parameter.shared_file) return to_text(read_shared_input(*parameter.shared_file));
  return parameter.file_content;
}

}  // namespace lomond
