#include "roles/host/predictor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <thread>

#include "adapters/drivers/simulation.h"
#include "adapters/isolation/confinement.h"
#include "adapters/isolation/metered_slice_source.h"
#include "adapters/isolation/shared_page.h"
#include "adapters/ring/ring_source.h"
#include "base/counters.h"
#include "base/log.h"
#include "base/profiling/activity_timer.h"
#include "cluster/supervisor/strategy_limits.h"
#include "feed/storage/journal_slice_source.h"
#include "io/scheduling.h"
#include "roles/host/worker_launch.h"
#include "roles/node/node_context.h"
#include "runtime/strategy/heap_fill.h"
#include "strategy_package/strategy_loader.h"

namespace lomond {
namespace {

// Descriptors that a predictor inherits after the node table and the ring.
enum PredictorDescriptor {
  // A stream socket to the worker, on which each block follows its size. Its buffer bounds the predictor's lead.
  kPredictorSocketDescriptor = kRingDescriptor + 1,
  kPredictorStateDescriptor,
  kPredictorPageDescriptor,
  kPredictorWakeupDescriptor,
};

constexpr int kPredictorSendBufferSize = 100 << 10;
constexpr int kSocketCompressionLevel = -20;  // Nothing stores these blocks.

// A predicted session still commits twice in each slice, so one with few more gains nothing for a second backtest.
constexpr std::uint64_t kMinCommitsPerSlice = 4;
// A predictor delivers the inputs again. So many take about half as long as a commit between machines.
constexpr std::uint64_t kMaxInputsPerCommit = 16'384;
constexpr std::uint64_t kStartCommitAllowance = 16;
// In a run of so few strategies, each can set the pace.
constexpr std::size_t kMaxSmallRunSize = 8;

using PredictionBlockSize = std::uint32_t;

// Memory that a predictor shares with its worker.
struct PredictorState {
  CallMonitor monitor;
  std::uint64_t record_count = 0;  // Of the session's stream, when the worker starts the predictor.
  std::array<char, 512> denial{};  // What the strategy attempted, if that has ended the predictor.
};

// Continues a stream of the journal that has record_count records, without storing anything.
class PredictorSink final : public RecordSink {
 public:
  PredictorSink(std::uint64_t record_count, std::function<void(ByteSpan)> on_record)
      : record_count_(record_count), on_record_(std::move(on_record)) {}

  void append_record(ByteSpan record) override {
    ++record_count_;
    on_record_(record);
  }
  void wait_for_commit() override {}
  void seal_stream() override {}
  std::uint64_t get_record_count() const override { return record_count_; }
  bool is_sealed() const override { return false; }

 private:
  std::uint64_t record_count_;
  std::function<void(ByteSpan)> on_record_;
};

// Ends where a PredictorSink continues the stream, although the worker's last records may have committed since.
class BoundedSource final : public RecordSource {
 public:
  BoundedSource(std::unique_ptr<RecordSource> source, std::uint64_t record_count)
      : source_(std::move(source)), remaining_count_(record_count) {}

  std::optional<ByteSpan> read_record() override {
    if (remaining_count_ == 0) return std::nullopt;
    --remaining_count_;
    return source_->read_record();
  }
  bool is_sealed() const override { return false; }

 private:
  std::unique_ptr<RecordSource> source_;
  std::uint64_t remaining_count_;
};

// Lets the predictor recover the session from its checkpoint and its stream, and sends the worker the orders that
// follow the first committed_count records.
class PredictorStore final : public JournalStore {
 public:
  PredictorStore(JournalStore& journal, std::string session_stream, std::uint64_t committed_count, WorkerPage& page)
      : journal_(journal), session_stream_(std::move(session_stream)), committed_count_(committed_count), page_(page) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override {
    auto source = journal_.open_source(stream, first_index, mode);
    if (stream != session_stream_) return source;
    return std::make_unique<BoundedSource>(std::move(source), committed_count_ - first_index);
  }

  std::vector<Bytes> read_records(std::span<const std::string> streams, std::uint64_t index) override {
    return journal_.read_records(streams, index);
  }

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass) override {
    if (stream == session_stream_) {
      return std::make_unique<PredictorSink>(committed_count_, [this](ByteSpan record) {
        if (writer_.add_record(record)) writer_.flush_block();
      });
    }
    std::uint64_t record_count = 0;
    for (const auto source = journal_.open_source(stream, 0, ReadMode::kCommitted); source->read_record();)
      ++record_count;
    return std::make_unique<PredictorSink>(record_count, [](ByteSpan) {});
  }

  void flush_block() { writer_.flush_block(); }

 private:
  void send_block(ByteSpan block) {
    page_.needs_prediction = false;
    const auto size = static_cast<PredictionBlockSize>(block.size());
    write_all(kPredictorSocketDescriptor, std::bit_cast<std::array<std::uint8_t, sizeof(size)>>(size));
    write_all(kPredictorSocketDescriptor, block);
  }

  JournalStore& journal_;
  std::string session_stream_;
  std::uint64_t committed_count_;
  WorkerPage& page_;
  PredictionWriter writer_{/*is_reproducible=*/true, std::bind_front(&PredictorStore::send_block, this),
                           kSocketCompressionLevel};
};

// The strategy never sees the result of a denied call, so all the orders that the worker has received are reproducible.
Confinement create_confinement(const PredictorLaunch& launch, PredictorState& state) {
  const auto is_exempt = [&state](pid_t thread_id) {
    return thread_id == getpid() && state.monitor.current_call == CallMonitor::kNoCall;
  };
  const auto end_process = [&state](std::string_view path) {
    fmt::format_to_n(state.denial.data(), state.denial.size() - 1, "{}{}", path.empty() ? "use a socket" : "write ",
                     path);
    kill(getpid(), SIGKILL);
    pause();
  };
  return {launch.directory, is_exempt, end_process};
}

class Predictor final : public PredictionSource {
 public:
  Predictor(const PredictorLaunch& launch, IdleChild child, WorkerPage& page, FileDescriptor page_file)
      : child_(std::move(child)),
        page_(page),
        page_file_(std::move(page_file)),
        is_small_run_(launch.strategy_count <= kMaxSmallRunSize),
        directory_(launch.directory),
        process_(
            loop_, state_.monitor, get_strategy_limits(launch.shape, launch.config.strategy), [](const std::string&) {},
            null_device_.get()) {
    std::tie(socket_, child_socket_) = create_socket_pair(SOCK_STREAM);
    setsockopt(child_socket_.get(), SOL_SOCKET, SO_SNDBUF, &kPredictorSendBufferSize, sizeof(int));
    const std::string name = "predictor/" + get_session_stream(get_name(launch.path), launch.config.strategy.name);
    const ChildOptions options{.arguments = {"internal-predictor", name},
                               .input = encode_value(launch),
                               .descriptors = {kNodeTableDescriptor, kRingDescriptor, child_socket_.get(),
                                               state_file_.get(), page_file_.get(), kHostWakeupDescriptor},
                               .idle_child = &child_};
    thread_ = std::jthread(&Predictor::supervise_process, this, options);
  }

  ~Predictor() override {
    loop_.post_callback([this] {
      if (process_.is_running()) process_.kill_process();
    });
  }

  bool is_start_due(SliceIndex index, std::uint64_t input_count) override {
    if (is_started_) return false;
    if (!first_slice_index_) {
      first_slice_index_ = index;
      first_input_count_ = input_count;
    }
    const std::uint64_t slice_count = index - *first_slice_index_ + 1;
    return is_small_run_ ||
           commit_count_ - first_commit_count_ > kStartCommitAllowance + kMinCommitsPerSlice * slice_count +
                                                     (input_count - first_input_count_) / kMaxInputsPerCommit;
  }

  void start_source(std::uint64_t record_count) override {
    is_started_ = true;
    state_.record_count = record_count;
    // The host keeps the worker's slices for the predictor.
    page_.predictor_end = 0;
    page_.predictor_low = page_.low.load();
    if (has_ended_) page_.predictor_low = kMaxSliceCount;
    write_all(socket_.get(), to_bytes("s"));
    ++get_counter("started_predictors");
  }

  bool should_predict(SliceIndex /*index*/) override { return is_started_; }

  std::optional<ByteSpan> read_block() override {
    // The predictor mostly waits for the feed. As computation, this wait would make the balancer move the session.
    const ScopedActivity activity(Activity::kFeed);
    page_.needs_prediction = true;
    if (pollfd request{socket_.get(), POLLIN}; poll(&request, 1, 0) > 0) {
      page_.needs_prediction = false;
    } else {
      eventfd_write(kHostWakeupDescriptor, 1);
    }
    std::array<std::uint8_t, sizeof(PredictionBlockSize)> header{};
    if (!receive_bytes(header)) {
      if (state_.denial.front() != 0) ++get_counter("denied_predictors");
      return std::nullopt;
    }
    const auto size = std::bit_cast<PredictionBlockSize>(header);
    if (size > kMaxRecordSize) throw Error("block size={} exceeds {}", size, kMaxRecordSize);
    block_.resize(size);
    if (!receive_bytes(block_)) return std::nullopt;
    return block_;
  }

 private:
  // It has its own thread, because the session's thread may be waiting for a predictor that hangs.
  void supervise_process(const ChildOptions& options) {
    std::error_code ignored;
    std::filesystem::remove_all(directory_, ignored);  // Of a host that was killed.
    try {
      const ProcessExit process_exit = process_.run_to_exit(options);
      state_.denial.back() = 0;
      log_info("the predictor has ended: {}", state_.denial.front() == 0
                                                  ? process_exit.reason
                                                  : fmt::format("the strategy tried to {}", state_.denial.data()));
    } catch (const Error& error) {
      log_error("the predictor has failed: {}", error.what());
    }
    has_ended_ = true;
    page_.predictor_low = kMaxSliceCount;
    eventfd_write(kHostWakeupDescriptor, 1);
    shutdown(child_socket_.get(), SHUT_WR);
  }

  // Returns false at the end of the stream.
  bool receive_bytes(std::span<std::uint8_t> buffer) const {
    while (!buffer.empty()) {
      const ssize_t size = TEMP_FAILURE_RETRY(recv(socket_.get(), buffer.data(), buffer.size(), MSG_WAITALL));
      if (check_system_call(size, "recv") == 0) return false;
      buffer = buffer.subspan(size);
    }
    return true;
  }

  IdleChild child_;
  WorkerPage& page_;
  FileDescriptor page_file_;
  EventLoop loop_;
  // The worker logs the same lines.
  FileDescriptor null_device_ = open_file("/dev/null", O_WRONLY);
  FileDescriptor state_file_ = create_memory_file(sizeof(PredictorState));
  SharedMapping state_mapping_{state_file_.get(), true};
  PredictorState& state_ = *std::construct_at(state_mapping_.get_data<PredictorState>());
  bool is_small_run_;
  Path directory_;
  StrategyProcess process_;
  FileDescriptor socket_;
  FileDescriptor child_socket_;
  Bytes block_;
  bool is_started_ = false;
  std::atomic<bool> has_ended_ = false;
  const Counter& commit_count_ = get_counter("dependent_commits");
  std::uint64_t first_commit_count_ = commit_count_;
  std::optional<SliceIndex> first_slice_index_;
  std::uint64_t first_input_count_ = 0;
  std::jthread thread_;
};

[[noreturn]] void run_predictor_process() {
  prctl(PR_SET_NAME, "lomond-predict");
  set_thread_class(ThreadClass::kBulk);
  const auto launch = decode_value<PredictorLaunch>(to_bytes(read_all(STDIN_FILENO)));
  const StrategyConfig& strategy = launch.config.strategy;
  add_shared_inputs_of_run(Path(launch.builds_directory).parent_path());
  const SharedMapping mapping(kPredictorStateDescriptor, true);
  PredictorState& state = *mapping.get_data<PredictorState>();
  CallMonitor& monitor = state.monitor;
  // The worker sends one byte in start_source.
  if (char request = 0; TEMP_FAILURE_RETRY(read(kPredictorSocketDescriptor, &request, 1)) != 1) _exit(0);
  const HeapFill heap_fill(monitor, get_name(launch.path));
  const ClusterDirectory directory(launch.shape, launch.key, launch.host_index);
  const auto journal = directory.open_journal();
  JournalSliceSource journal_slices(*journal, ReadMode::kFollow, strategy.symbols, true);
  MeteredSliceSource private_slices(journal_slices, monitor);
  const SharedMapping ring(kRingDescriptor, false);
  const SharedPage<WorkerPage> page{FileDescriptor(kPredictorPageDescriptor)};
  RingSource slices(*ring.get_data<RingHeader>(), *page, kPredictorWakeupDescriptor, private_slices,
                    {.selection = strategy.symbols, .is_predictor = true});
  const std::string stream = get_session_stream(get_name(launch.path), strategy.name);
  PredictorStore store(*journal, stream, state.record_count, *page);
  std::optional<Confinement> confinement;
  const auto create_strategy = [&] {
    if (strategy.kind == StrategyKind::kBundled) return load_strategy(strategy, launch.builds_directory);
    confinement.emplace(create_confinement(launch, state));
    return load_confined_strategy(strategy, launch.builds_directory, confinement->get_directory(), *confinement);
  };
  run_simulation({.header = {launch.config},
                  .stream = stream,
                  .create_strategy = create_strategy,
                  .wait_for_commits = false,
                  .records_only_outputs = true},
                 store, slices, monitor);
  store.flush_block();
  _exit(0);
}

}  // namespace

// A session that moves can have two predictors in one run directory.
Path get_predictor_directory(const WorkerLaunch& launch) {
  return std::filesystem::absolute(launch.builds_directory).parent_path() / "predictors" /
         fmt::format("{}-{}-{}", launch.host_index, get_name(launch.assignment.path), launch.config.strategy.name);
}

IdleChild fork_predictor() {
  std::optional<IdleChild> child = fork_idle_child();
  if (!child) run_predictor_process();
  return std::move(*child);
}

std::unique_ptr<PredictionSource> start_predictor(const PredictorLaunch& launch, IdleChild child, WorkerPage& page,
                                                  FileDescriptor page_file) {
  return std::make_unique<Predictor>(launch, std::move(child), page, std::move(page_file));
}

}  // namespace lomond
