#include "cluster/match_server.h"

#include <sys/socket.h>

#include "cluster/node_context.h"

namespace lomond {

// Every member but `loop` belongs to the loop's thread.
class MatchServer::MatchThread {
 public:
  MatchThread(const SecretKey& key, std::function<void(SliceIndex)> request_slice)
      : channels(loop, {}, key, std::bind_front(&MatchThread::handle_request, this)),
        request_slice_(std::move(request_slice)) {}

  void add_slice(const std::shared_ptr<const SliceView>& slice) {
    if (slice->info.index >= first_slice_) slices_[slice->info.index] = slice;
    retry_requests();
  }

  void release_slices(SliceIndex index) {
    first_slice_ = index;
    slices_.erase(slices_.begin(), slices_.lower_bound(index));
    retry_requests();
  }

  EventLoop loop;
  ChannelServer channels;

 private:
  using ChannelId = ChannelServer::ChannelId;

  struct WaitingRequest {
    ChannelId channel_id;
    Bytes frame;
  };

  void handle_request(ChannelId channel_id, ByteSpan frame) {
    Channel* channel = channels.find_channel(channel_id);
    if (channel == nullptr) return;
    MatchAddress address;
    Decoder(frame).read_into(address, request_);
    if (const auto slice = slices_.find(request_.slice_index); slice != slices_.end()) {
      match_orders(slice->second->partitions[get_partition(request_.locate)], request_, result_);
      channel->send_message(address, true, result_);
    } else if (request_.slice_index < first_slice_) {
      channel->send_message(address, false);
    } else {
      waiting_requests_.push_back({channel_id, {frame.begin(), frame.end()}});
      request_slice_(request_.slice_index);
    }
  }

  void retry_requests() {
    for (const auto& [channel_id, frame] : std::exchange(waiting_requests_, {})) handle_request(channel_id, frame);
  }

  std::function<void(SliceIndex)> request_slice_;
  std::map<SliceIndex, std::shared_ptr<const SliceView>> slices_;
  SliceIndex first_slice_ = 0;
  std::vector<WaitingRequest> waiting_requests_;  // At most one exchange of each session.
  MatchRequest request_;
  MatchResult result_;
};

MatchServer::MatchServer(EventLoop& loop, FileDescriptor socket, const SecretKey& key, const CoreList& cores,
                         bool is_polling, const std::function<void(SliceIndex)>& request_slice)
    : cores_(cores),
      listener_(loop, std::move(socket), [this](FileDescriptor client) { assign_connection(std::move(client)); }) {
  for (std::size_t index = 0; index < std::max<std::size_t>(cores.size(), 1); ++index) {
    start_thread(
        [this, index, is_polling, &thread = *threads_.emplace_back(std::make_unique<MatchThread>(key, request_slice))] {
          pin_step_thread(select_core(cores_, index), is_polling);
          pthread_setname_np(pthread_self(), "lomond-match");
          thread.loop.run_forever();
        });
  }
}

MatchServer::~MatchServer() = default;

void MatchServer::add_slice(const std::shared_ptr<const SliceView>& slice) {
  for (const auto& thread : threads_) thread->loop.post_callback([&thread, slice] { thread->add_slice(slice); });
}

void MatchServer::release_slices(SliceIndex index) {
  if (std::exchange(first_slice_, index) == index) return;
  for (const auto& thread : threads_) thread->loop.post_callback([&thread, index] { thread->release_slices(index); });
}

// The kernel receives a local packet on the core that sent it.
void MatchServer::assign_connection(FileDescriptor socket) {
  int core = 0;
  socklen_t size = sizeof(core);
  check_system_call(getsockopt(socket.get(), SOL_SOCKET, SO_INCOMING_CPU, &core, &size), "getsockopt");
  MatchThread& thread = *threads_[(std::ranges::find(cores_, core) - cores_.begin()) % threads_.size()];
  thread.loop.post_callback([&thread, shared_socket = std::make_shared<FileDescriptor>(std::move(socket))] {
    thread.channels.adopt_socket(std::move(*shared_socket));
  });
}

}  // namespace lomond
