// libFuzzer targets for the parsers; LOMOND_FUZZ_TARGET selects one. A parser may throw Error and nothing else.
#include <map>

#include "adapters/session/client_session.h"
#include "adapters/session/watermark_protocol.h"
#include "base/text/csv.h"
#include "feed/sequencer/slice_cutter.h"
#include "feed/storage/chunk_codec.h"
#include "io/temporary_directory.h"
#include "journal/protocol/message_codec.h"
#include "journal/storage/file_disk.h"
#include "journal/storage/file_format.h"
#include "protocol/glimpse.h"
#include "protocol/moldudp64.h"
#include "runtime/stream/session_reader.h"
#include "spec/run_spec.h"
#include "tests/support/memory_slice_source.h"

namespace lomond {
namespace {

const Path& get_work_directory() {
  static const TemporaryDirectory directory;
  return directory.get_path();
}

Path write_input(ByteSpan input, const char* file_name) {
  const Path path = get_work_directory() / file_name;
  std::filesystem::remove(path);
  replace_file(path, to_text(input));
  return path;
}

// Runs each parser even if an earlier one refuses the input.
void run_parsers(std::initializer_list<std::function<void()>> parsers) {
  for (const auto& parser : parsers) {
    try {
      parser();
    } catch (const Error&) {
      continue;
    }
  }
}

void fuzz_tape(ByteSpan input) {
  SliceCutter cutter({.tape_path = write_input(input, "tape.itch"), .slice_messages = 16, .tick_duration = kSecond});
  std::map<PartitionId, PartitionNormalizer> normalizers;
  ImageBuffer image;
  for (bool is_last = false; !is_last;) {
    const CutSlice slice = cutter.cut_slice();
    is_last = slice.manifest.info.is_last;
    for (const ChunkInfo& info : slice.manifest.chunks) {
      const Bytes& chunk = slice.chunks[info.partition];
      LOMOND_CHECK(decode_chunk(encode_chunk(chunk)) == chunk, "the chunk codec is lossy");
      auto& normalizer = normalizers.try_emplace(info.partition, SymbolSelection{.is_all = true}, true).first->second;
      normalizer.normalize_chunk(chunk, image);
      LOMOND_CHECK(write_snapshot_at(image.get_bytes(), kNever) == normalizer.write_snapshot(), "the snapshots differ");
    }
  }
}

void fuzz_feed_records(ByteSpan input) {
  run_parsers({[&] { decode_manifest(input); }, [&] { decode_chunk(input); }});
}

Bytes build_quoted_tape() {
  const Symbol symbol("CALM");
  Bytes tape;
  itch::append_stock_directory(tape, 0, 1, symbol);
  for (std::uint64_t step = 1; step < 40; ++step) {
    const TapeKey key = step * kSecond << 16;
    itch::append_add_order(tape, key, 1, 2 * step, Side::kBuy, 300, symbol, 1'000'000);
    itch::append_add_order(tape, key, 1, 2 * step + 1, Side::kSell, 300, symbol, 1'001'000);
    itch::append_order_executed(tape, key, 1, step + 1, 300, step);
  }
  return tape;
}

// Sends an outside client's packets through its session and the venue. Other packet types end a batch.
template <OuchVersion kVersion>
void fuzz_ouch(ByteSpan input) {
  static MemorySliceSource slices(build_quoted_tape(), 10);
  ClientSession session(make_client_config("", kVersion, {}, 0), get_work_directory());
  const auto run_exchange = [&](VenueExchange& exchange) {
    SessionVenue& venue = exchange.get_venue();
    for (auto step = venue.advance_exchange(); step != SessionVenue::Step::kDone; step = venue.advance_exchange()) {
      const SliceView& slice = slices.get_slice(venue.get_slice_index());
      if (step == SessionVenue::Step::kNeedSlice) {
        exchange.provide_slice(slice.info, slice.listings);
      } else {
        match_orders(slice.partitions[1], venue.get_requests()[0], venue.get_results()[0]);
      }
    }
    session.finish_exchange(exchange.finish_exchange());
  };
  run_exchange(session.begin_first_exchange(0));
  while (const auto packet = session.is_ended() ? std::nullopt : soupbintcp::take_packet(input)) {
    if (packet->type == soupbintcp::PacketType::kUnsequencedData) {
      session.receive_message(packet->payload, session.get_time());
    } else {
      run_exchange(session.begin_exchange(session.get_time() + 2 * kSecond, true));
    }
  }
}

void fuzz_soupbintcp(ByteSpan input) {
  while (const auto packet = soupbintcp::take_packet(input)) {
    const ByteSpan payload = packet->payload;
    run_parsers({[&] { soupbintcp::parse_login_request(payload); }, [&] { soupbintcp::parse_login_accepted(payload); },
                 [&] { glimpse::parse_end_of_snapshot(payload); }, [&] { ouch::parse_report(payload); },
                 [&] { ouch5::parse_report(payload, ouch::get_decimal_token_map()); }});
  }
}

void fuzz_moldudp64(ByteSpan input) {
  const auto packet = moldudp64::parse_packet(input);
  if (!packet) return;
  Bytes copy;
  moldudp64::append_header(copy, packet->header);
  append_bytes(copy, packet->blocks);
  LOMOND_CHECK(std::ranges::equal(copy, input), "a packet of {} bytes does not round-trip", input.size());
}

void fuzz_watermark_protocol(ByteSpan input) {
  RequestParser request;
  ReplyParser reply;
  while (const auto packet = soupbintcp::take_packet(input)) {
    run_parsers({[&] { request.parse_packet(*packet); }, [&] { reply.parse_packet(*packet); }});
  }
  if (request.checkpoint) SessionVenue::restore_state(request.checkpoint->state);
}

void fuzz_session_entries(ByteSpan input) {
  run_parsers({[&] { decode_session_header(input); }, [&] { SessionVenue::restore_state(input); }});
  SessionEntry entry;
  SessionDecoder decoder;
  for (Decoder record(input); !record.is_at_end();) decoder.decode_entry(record, entry);
}

void fuzz_journal(ByteSpan input) {
  using namespace journal;
  // A frame's checksum would hide the decoders of its content, so they also get the input directly.
  run_parsers({[&] { decode_request(input); }, [&] { decode_reply(input); }, [&] { decode_value<Manifest>(input); },
               [&] { verify_batch(decode_value<RecordBatch>(input)); }});
  Bytes content;
  append_frame(content, input.first(input.size() / 2), input.subspan(input.size() / 2));
  append_bytes(content, input);
  const FileDisk disk(write_input(content, kFileNames[kSegmentFile]).parent_path());
  for (std::uint64_t offset = 0; const auto frame = read_frame(disk, kSegmentFile, offset);
       offset = frame->get_end_offset()) {
    run_parsers({[&] {
      const auto update = decode_value<StreamUpdate>(frame->metadata);
      if (update.first_index >= update.state.record_count) return;
      read_blocks(disk, update.stream, std::array{Block{update.first_index, offset}}, update.first_index,
                  update.state.record_count);
    }});
  }
}

void fuzz_csv(ByteSpan input) {
  read_csv(to_text(input), "input.csv", [](CsvReader& reader) {
    reader.read_header("time");
    while (reader.read_row()) reader.get_field("time");
  });
}

void fuzz_spec(ByteSpan input) {
  // A slash could name a file outside the work directory, and a backslash could encode one.
  if (to_text(input).find_first_of("/\\") == std::string_view::npos) load_run_spec(write_input(input, "run.toml"), {});
}

using FuzzTarget = void (*)(ByteSpan);

FuzzTarget select_target() {
  const std::map<std::string, FuzzTarget> targets{{"tape", fuzz_tape},
                                                  {"feed_records", fuzz_feed_records},
                                                  {"ouch", fuzz_ouch<OuchVersion::kVersion4>},
                                                  {"ouch5", fuzz_ouch<OuchVersion::kVersion5>},
                                                  {"soupbintcp", fuzz_soupbintcp},
                                                  {"moldudp64", fuzz_moldudp64},
                                                  {"watermark_protocol", fuzz_watermark_protocol},
                                                  {"session_entries", fuzz_session_entries},
                                                  {"journal", fuzz_journal},
                                                  {"csv", fuzz_csv},
                                                  {"spec", fuzz_spec}};
  const char* name = std::getenv("LOMOND_FUZZ_TARGET");
  LOMOND_CHECK(name != nullptr && targets.contains(name), "LOMOND_FUZZ_TARGET must name a target of run_fuzzers.py");
  return targets.at(name);
}

}  // namespace
}  // namespace lomond

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const lomond::FuzzTarget target = lomond::select_target();
  lomond::run_parsers({[&] { target({data, size}); }});
  return 0;
}
