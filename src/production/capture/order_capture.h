// Extracts the messages of each SoupBinTCP login from a packet capture.
#pragma once

#include "production/capture/spool.h"
#include "protocol/ouch_codec.h"

namespace lomond {

// Times are those of the capture's clock.
struct SpooledMessage {
  Timestamp time = 0;
  Timestamp login_time = 0;  // Of its connection.
  ByteSpan bytes;
};

// All connections of one username and SoupBinTCP session.
struct CapturedLogin {
  std::string name;  // The username, made a valid and unique strategy name.
  OuchVersion version = OuchVersion::kVersion4;
  Path orders_path;   // Spools of SpooledMessage.
  Path reports_path;  // Each sequence number occurs once.
  std::uint64_t first_sequence = 1;
  std::uint64_t connection_count = 0;
  std::uint64_t repeated_report_count = 0;
  Timestamp end_time = 0;  // Of the venue's last packet.
};

struct OrderCapture {
  std::vector<CapturedLogin> logins;  // Those with an Enter Order, sorted by name.
  std::vector<std::string> warnings;
};

// Keeps nothing of a Login Request but its username. Throws InputError if the capture is damaged, has no such login, or
// lacks bytes of one.
OrderCapture read_order_capture(const Path& path, const Path& spool_directory);

}  // namespace lomond
