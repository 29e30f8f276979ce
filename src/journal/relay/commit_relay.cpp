#include "journal/relay/commit_relay.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/log.h"
#include "io/local_socket.h"
#include "io/scheduler/busy_poller.h"
#include "io/scheduler/session_spreader.h"
#include "journal/client/journal_connections.h"
#include "journal/relay/mailbox_relay.h"
#include "journal/relay/relay_protocol.h"
#include "journal/relay/tail_publisher.h"
#include "journal/writer_epoch.h"

#include "base/experiment.h"
namespace lomond {

using namespace journal;

class CommitRelay::Implementation final : RelayEnvironment {
 public:
  Implementation(FileDescriptor listener, TaskTable& tasks, RelayConfig config)
      : config_(std::move(config)),
        tasks_(tasks),
        connections_(config_.journal, config_.standby_index),
        listener_(std::move(listener)) {
    get_loop().watch_descriptor(wakeup_.get(), EPOLLIN | EPOLLET, [](std::uint32_t) {});
    get_loop().watch_descriptor(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_peer(); });
  }

  void run_once(Duration timeout) {
    const Timestamp now = get_monotonic_time();
    const Timestamp due_time = poller_.is_polling() ? now : std::min(relay_.prepare_sleep(now), tails_.get_due_time());
    connections_.run_loop(now + std::min(timeout, due_time - now));
    const Timestamp pass_time = get_monotonic_time();
    relay_.run_pass(pass_time);
    tails_.publish_due_records(pass_time);
    poller_.finish_pass(get_loop().get_event_count() + relay_.get_event_count(), pass_time);
  }

 private:
  // A writer, a follower, or a process that waits to take over.
  struct Peer {
    std::optional<ScheduledTask> task;
    std::optional<SharedMapping> mailbox;
    std::shared_ptr<TailPublisher::Tail> tail;
    std::optional<MailboxIndex> mailbox_index;
    std::uint32_t host_id = 0;
    FileDescriptor socket;
  };

  EventLoop& get_loop() { return connections_.get_loop(); }

  void accept_peer() {
    FileDescriptor socket = accept_local(listener_);
    if (!socket.is_open()) return;
    Peer& peer = peers_[socket.get()];
    peer.socket = std::move(socket);
    get_loop().watch_descriptor(peer.socket.get(), EPOLLIN, [this, &peer](std::uint32_t) { read_hello(peer); });
  }

  void read_hello(Peer& peer) {
    const std::optional<LocalMessage> message = receive_local_message(peer.socket);
    if (message && message->bytes.empty()) return;
    try {
      const auto answer = [&](const auto& hello) { return answer_hello(peer, hello); };
      if (message && !peer.mailbox && !peer.tail && std::visit(answer, decode_value<RelayHello>(message->bytes)))
        return;
    } catch (const Error& error) {
      log_error("the commit relay refuses a connection: {}", error.what());
    }
    remove_peer(peer);
  }

  bool answer_hello(Peer& peer, const WriterHello& hello) {
    const FileDescriptor file = create_memory_file(sizeof(RelayMailbox));
    if (hello.has_steps) peer.tail = tails_.open_tail(hello.stream);
    peer.task.emplace(tasks_, hello.has_steps ? Stage::kSession : Stage::kBulk, get_peer_process_id(peer.socket));
    peer.host_id = hello.host_id;
    peer.mailbox.emplace(file.get(), true);
    const MailboxIndex index =
        relay_.add_mailbox(*peer.mailbox->get_data<RelayMailbox>(), hello.stream, hello.epoch_number);
    peer.mailbox_index = index;
    trace(kXMap, index, peer.task->get_index(), hello.stream[0] == 'l' ? 1 : hello.stream[0] == 's' ? 0 : 2);
    writers_.resize(std::max<std::size_t>(writers_.size(), index + 1));
    writers_[index] = &peer;
    return send_local_message(peer.socket, encode_value(OpenWriterReply{index, peer.task->get_index()}),
                              std::array{file.get(), doorbell_file_.get(), wakeup_.get()});
  }

  bool answer_hello(Peer& peer, const FollowerHello& hello) {
    peer.tail = tails_.open_tail(hello.stream);
    const FileDescriptor file = open_file(fmt::format("/proc/self/fd/{}", peer.tail->file.get()), O_RDONLY);
    return send_local_message(peer.socket, encode_value(true), std::array{file.get()});
  }

  void remove_peer(Peer& peer) {
    if (peer.mailbox_index) {
      relay_.remove_mailbox(*peer.mailbox_index);
      if (peer.tail && peer.tail->state == StreamTail::State::kWriting) {
        tails_.add_records(peer.tail, {}, StreamTail::State::kWithoutWriter, get_loop().get_time());
      }
    }
    get_loop().unwatch_descriptor(peer.socket.get());
    peers_.erase(peer.socket.get());
  }

  GroupRouter& get_router() override { return connections_; }

  void publish_commit(MailboxIndex index, const RecordBatch& records, const ChainWriter& writer) override {
    using enum StreamTail::State;
    const Peer& peer = *writers_[index];
    const StreamWriter::Status status = writer.get_status();
    if (status.is_superseded && peer.host_id == config_.host_id) report_later_assignment();
    if (!peer.tail) return;
    const bool is_sealed = status.is_sealed && writer.is_committed();
    const StreamTail::State state = status.phase != StreamWriter::Phase::kWriting ? kWithoutWriter
                                    : is_sealed                                   ? kSealed
                                                                                  : kWriting;
    tails_.add_records(peer.tail, records, state, get_loop().get_time());
  }

  void wake_writer(MailboxIndex index, double slack) override {
    writers_[index]->task->grant_turn(std::min(slack, 1.0), get_loop().get_time());
  }

  bool can_poll(MailboxIndex index) const override {
    return XVAL("EARLY", 1) > 0 && (tasks_.has_spare_session_cores || XVAL("EARLY", 1) > 1) && writers_[index]->task->get_slot().is_dispatched;
  }

  void prepare_turns(std::span<const MailboxIndex> critical, std::span<const MailboxIndex> others) override {
    const auto list_sessions = [this](std::span<const MailboxIndex> indices) {
      std::vector<TaskIndex> sessions;
      sessions.reserve(indices.size());
      for (const MailboxIndex index : indices) sessions.push_back(writers_[index]->task->get_index());
      return sessions;
    };
    spreader_.spread_sessions(list_sessions(critical), list_sessions(others));
  }

  double get_ahead_progress() const override { return config_.read_ahead_progress(); }

  const RelayConfig config_;
  TaskTable& tasks_;
  JournalConnections connections_;
  FileDescriptor listener_;
  FileDescriptor wakeup_{check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  FileDescriptor doorbell_file_ = create_memory_file(sizeof(RelayDoorbell));
  SharedMapping doorbell_{doorbell_file_.get(), true};
  BusyPoller poller_;
  SessionSpreader spreader_{tasks_};
  TailPublisher tails_{config_.tail_size};
  std::map<int, Peer> peers_;   // By socket.
  std::vector<Peer*> writers_;  // By mailbox index.
  MailboxRelay relay_{*this, *doorbell_.get_data<RelayDoorbell>()};
};

FileDescriptor acquire_relay_name(const std::string& name, Duration delay) {
  for (;; delay = std::max(delay, kMillisecond)) {
    sleep_for(delay);
    if (FileDescriptor listener = listen_local(name); listener.is_open()) return listener;
    // The owner never answers, so this returns when it has ended.
    receive_local_message(connect_local(name));
  }
}

CommitRelay::CommitRelay(FileDescriptor listener, TaskTable& tasks, RelayConfig config)
    : implementation_(std::make_unique<Implementation>(std::move(listener), tasks, std::move(config))) {}

CommitRelay::~CommitRelay() = default;

void CommitRelay::run_once(Duration timeout) { implementation_->run_once(timeout); }

}  // namespace lomond
