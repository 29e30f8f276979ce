#include "roles/host/predictor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <thread>

#include "adapters/drivers/simulation.h"
#include "adapters/isolation/metered_slice_source.h"
#include "adapters/isolation/shared_page.h"
#include "adapters/ring/ring_source.h"
#include "base/log.h"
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
  kPredictorMonitorDescriptor,
  kPredictorPageDescriptor,
  kPredictorWakeupDescriptor,
};

constexpr int kPredictorSendBufferSize = 100 << 10;

using PredictionBlockSize = std::uint32_t;

// Passes on the orders of a session stream, and stores nothing.
class PredictorSink final : public RecordSink {
 public:
  explicit PredictorSink(WorkerPage& page) : page_(page) {}

  void append_record(ByteSpan record) override {
    const bool is_header = record_count_ == 0;
    ++record_count_;
    if (!is_header && writer_.add_record(record)) writer_.flush_block();
  }
  void wait_for_commit() override {}
  void seal_stream() override { writer_.flush_block(); }
  std::uint64_t get_record_count() const override { return record_count_; }
  bool is_sealed() const override { return false; }

 private:
  void send_block(ByteSpan block) {
    page_.needs_prediction = false;
    const auto size = static_cast<PredictionBlockSize>(block.size());
    write_all(kPredictorSocketDescriptor, std::bit_cast<std::array<std::uint8_t, sizeof(size)>>(size));
    write_all(kPredictorSocketDescriptor, block);
  }

  WorkerPage& page_;
  PredictionWriter writer_{/*is_reproducible=*/true, std::bind_front(&PredictorSink::send_block, this)};
  std::uint64_t record_count_ = 0;
};

class PredictorStore final : public JournalStore {
 public:
  explicit PredictorStore(WorkerPage& page) : page_(page) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t, ReadMode) override {
    throw Error("a predictor does not store stream {}", stream);
  }
  std::unique_ptr<RecordSink> open_sink(const std::string&, StreamClass) override {
    return std::make_unique<PredictorSink>(page_);
  }

 private:
  WorkerPage& page_;
};

class Predictor final : public PredictionSource {
 public:
  Predictor(const PredictorLaunch& launch, WorkerPage& page, FileDescriptor page_file)
      : page_(page),
        page_file_(std::move(page_file)),
        process_(
            loop_, *std::construct_at(monitor_.get_data<CallMonitor>()),
            get_strategy_limits(launch.shape, launch.config.strategy), [](const std::string&) {}, null_device_.get()) {
    if (launch.reads_ring) page.predictor_low = page.low.load();
    std::tie(socket_, child_socket_) = create_socket_pair(SOCK_STREAM);
    setsockopt(child_socket_.get(), SOL_SOCKET, SO_SNDBUF, &kPredictorSendBufferSize, sizeof(int));
    const std::string name = "predictor/" + get_session_stream(get_name(launch.path), launch.config.strategy.name);
    thread_ = std::jthread(&Predictor::supervise_process, this,
                           ChildOptions{{"internal-predictor", name},
                                        encode_value(launch),
                                        {kNodeTableDescriptor, kRingDescriptor, child_socket_.get(),
                                         monitor_file_.get(), page_file_.get(), kHostWakeupDescriptor}});
  }

  ~Predictor() override {
    loop_.post_callback([this] {
      if (process_.is_running()) process_.kill_process();
    });
  }

  bool is_block_ready() override {
    pollfd request{socket_.get(), POLLIN};
    return poll(&request, 1, 0) > 0;
  }

  std::optional<ByteSpan> read_block() override {
    page_.needs_prediction = true;
    if (is_block_ready()) {
      page_.needs_prediction = false;
    } else {
      eventfd_write(kHostWakeupDescriptor, 1);
    }
    std::array<std::uint8_t, sizeof(PredictionBlockSize)> header{};
    if (!receive_bytes(header)) return std::nullopt;
    const auto size = std::bit_cast<PredictionBlockSize>(header);
    if (size > kMaxRecordSize) throw Error("block size={} exceeds {}", size, kMaxRecordSize);
    block_.resize(size);
    if (!receive_bytes(block_)) return std::nullopt;
    return block_;
  }

 private:
  // It has its own thread, because the session's thread may be waiting for a predictor that hangs.
  void supervise_process(const ChildOptions& options) {
    try {
      const ProcessExit process_exit = process_.run_to_exit(options);
      log_info("the predictor has ended: {}", process_exit.reason);
    } catch (const Error& error) {
      log_error("the predictor has failed: {}", error.what());
    }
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

  WorkerPage& page_;
  FileDescriptor page_file_;
  EventLoop loop_;
  // The worker logs the same lines.
  FileDescriptor null_device_ = open_file("/dev/null", O_WRONLY);
  FileDescriptor monitor_file_ = create_memory_file(sizeof(CallMonitor));
  SharedMapping monitor_{monitor_file_.get(), true};
  StrategyProcess process_;
  FileDescriptor socket_;
  FileDescriptor child_socket_;
  Bytes block_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<PredictionSource> start_predictor(const PredictorLaunch& launch, WorkerPage& page,
                                                  FileDescriptor page_file) {
  return std::make_unique<Predictor>(launch, page, std::move(page_file));
}

void run_predictor_process() {
  configure_strategy_process();
  prctl(PR_SET_NAME, "lomond-predict");
  set_thread_class(ThreadClass::kBulk);
  const auto launch = decode_value<PredictorLaunch>(to_bytes(read_all(STDIN_FILENO)));
  const StrategyConfig& strategy = launch.config.strategy;
  add_shared_inputs_of_run(Path(launch.builds_directory).parent_path());
  const SharedMapping mapping(kPredictorMonitorDescriptor, true);
  CallMonitor& monitor = *mapping.get_data<CallMonitor>();
  const HeapFill heap_fill(monitor, get_name(launch.path));
  const ClusterDirectory directory(launch.shape, launch.key, launch.host_index);
  const auto journal = directory.open_journal();
  JournalSliceSource journal_slices(*journal, ReadMode::kFollow, strategy.symbols, true);
  MeteredSliceSource private_slices(journal_slices, monitor);
  const SharedMapping ring(kRingDescriptor, false);
  const SharedPage<WorkerPage> page{FileDescriptor(kPredictorPageDescriptor)};
  RingSource ring_slices(*ring.get_data<RingHeader>(), *page, kPredictorWakeupDescriptor, private_slices,
                         {.selection = strategy.symbols, .is_predictor = true});
  SliceSource& slices = launch.reads_ring ? static_cast<SliceSource&>(ring_slices) : private_slices;
  PredictorStore store(*page);
  // Its commits cost nothing, and end a record at each slice.
  run_simulation({.header = {launch.config},
                  .create_strategy =
                      [&] {
                        return load_strategy(strategy, launch.builds_directory,
                                             fmt::format("{}-predictor", get_name(launch.path)));
                      },
                  .wait_for_commits = true},
                 store, slices, monitor);
  _exit(0);
}

}  // namespace lomond
