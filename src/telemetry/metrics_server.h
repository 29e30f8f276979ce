// Answers every HTTP request with metrics in the Prometheus text format.
#pragma once

#include <list>

#include "base/error.h"
#include "io/network/connection.h"

namespace lomond {

class MetricsServer {
 public:
  MetricsServer(EventLoop& loop, FileDescriptor socket, std::function<std::string()> format_metrics)
      : format_metrics_(std::move(format_metrics)),
        listener_(loop, std::move(socket), [this, &loop](FileDescriptor client) {
          if (connections_.size() == kMaxConnectionCount) connections_.pop_front();
          const auto position = connections_.emplace(connections_.end());
          position->emplace(
              loop, std::move(client), [this, position](ByteSpan input) { return answer_request(**position, input); },
              [this, position](const std::string&) { connections_.erase(position); });
        }) {}

 private:
  static constexpr std::size_t kMaxConnectionCount = 16;
  static constexpr std::size_t kMaxRequestSize = 8192;

  std::size_t answer_request(Connection& connection, ByteSpan input) const {
    if (input.size() > kMaxRequestSize || connection.get_backlog_size() > 0)
      throw Error("oversized or pipelined request");
    if (!to_text(input).ends_with("\r\n\r\n")) return 0;
    const std::string body = format_metrics_();
    connection.send_bytes(to_bytes(
        fmt::format("HTTP/1.1 200 OK\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n\r\n{}",
                    body.size(), body)));
    return input.size();
  }

  std::function<std::string()> format_metrics_;
  std::list<std::optional<Connection>> connections_;
  Listener listener_;
};

}  // namespace lomond
