// Measures one group of three replica processes, and reads back what it wrote.
//
// Usage: journal_commit DATA_DIRECTORY [WRITER_COUNT [COMMIT_COUNT [ROW_PREFIX...]]]
#include <algorithm>
#include <numeric>

#include "base/allocator.h"
#include "bench/journal_device.h"
#include "bench/journal_load.h"
#include "bench/journal_records.h"
#include "tests/unit/journal/replica_processes.h"

namespace lomond {
namespace {

struct Workload {
  std::string name;
  std::size_t writer_count;
  std::size_t streams_per_writer;
  std::size_t commit_count;        // Per writer.
  std::size_t records_per_commit;  // Per stream.
  std::size_t record_size;
  StreamClass stream_class = StreamClass::kDependent;
  std::size_t records_per_append = 1;
  bool has_night_load = false;

  std::string get_stream(std::size_t writer_index, std::size_t stream_index) const {
    return fmt::format("{}/{}/{}", name, writer_index, stream_index);
  }
  std::uint64_t get_seed(std::size_t writer_index, std::size_t stream_index) const {
    return mix_bits(writer_index * streams_per_writer + stream_index);
  }
};

void write_streams(JournalStore& store, const Workload& workload, std::size_t writer_index,
                   std::span<Duration> latencies) {
  std::vector<std::unique_ptr<RecordSink>> sinks;
  for (std::size_t index = 0; index < workload.streams_per_writer; ++index) {
    sinks.push_back(store.start_opening_sink(workload.get_stream(writer_index, index), workload.stream_class));
  }
  for (const auto& sink : sinks) sink->wait_for_commit();
  std::vector<Bytes> records(sinks.size() * workload.records_per_commit, Bytes(workload.record_size));
  const std::vector<ByteSpan> views(records.begin(), records.end());
  for (std::uint64_t first_index = 0; Duration & latency : latencies) {
    for (std::size_t index = 0; index < records.size(); ++index) {
      fill_record(records[index], workload.get_seed(writer_index, index / workload.records_per_commit),
                  first_index + index % workload.records_per_commit);
    }
    first_index += workload.records_per_commit;
    const Timestamp start_time = get_monotonic_time();
    for (std::size_t index = 0; index < records.size(); index += workload.records_per_append) {
      RecordSink& sink = *sinks[index / workload.records_per_commit];
      if (workload.records_per_append == 1) {
        sink.append_record(views[index]);
      } else {
        sink.append_records(std::span(views).subspan(index, workload.records_per_append));
      }
    }
    for (const auto& sink : sinks) sink->wait_for_commit();
    latency = get_monotonic_time() - start_time;
  }
}

void verify_streams(JournalStore& store, const Workload& workload, std::size_t writer_index) {
  for (std::size_t stream_index = 0; stream_index < workload.streams_per_writer; ++stream_index) {
    const std::string stream = workload.get_stream(writer_index, stream_index);
    const auto source = store.open_source(stream, 0, ReadMode::kCommitted);
    std::uint64_t index = 0;
    for (Bytes expected(workload.record_size); const auto record = source->read_record(); ++index) {
      fill_record(expected, workload.get_seed(writer_index, stream_index), index);
      LOMOND_CHECK(to_text(*record) == to_text(expected), "record {} of stream {} differs", index, stream);
    }
    LOMOND_CHECK(index == workload.commit_count * workload.records_per_commit, "stream {} has {} records", stream,
                 index);
  }
}

Duration get_cpu_time(std::span<const pid_t> process_ids) {
  Duration cpu_time = 0;
  for (const pid_t process_id : process_ids) {
    clockid_t clock_id{};
    timespec time{};
    clock_getcpuclockid(process_id, &clock_id);
    check_system_call(clock_gettime(clock_id, &time), "clock_gettime");
    cpu_time += time.tv_sec * kSecond + time.tv_nsec;
  }
  return cpu_time;
}

std::string format_row(std::string_view name, std::span<Duration> latencies, double record_count, Duration duration) {
  std::ranges::sort(latencies);
  return fmt::format("{:<12} commit us: mean {}, p50 {}, p99 {}, max {}; {:.0f} records/s", name,
                     std::reduce(latencies.begin(), latencies.end()) / std::ssize(latencies) / kMicrosecond,
                     latencies[latencies.size() / 2] / kMicrosecond,
                     latencies[latencies.size() * 99 / 100] / kMicrosecond, latencies.back() / kMicrosecond,
                     record_count * kSecond / static_cast<double>(duration));
}

void run_device_probe(const Path& directory, const Workload& workload) {
  DeviceProbe probe(directory, workload.writer_count, workload.records_per_commit * workload.record_size);
  std::vector<Duration> latencies(workload.writer_count * workload.commit_count);
  const Timestamp start_time = get_monotonic_time();
  probe.measure_commits(latencies);
  const auto record_count = static_cast<double>(latencies.size() * workload.records_per_commit);
  fmt::print("{}\n", format_row(workload.name, latencies, record_count, get_monotonic_time() - start_time));
}

void run_workload(const ReplicaProcesses& replicas, const Workload& workload) {
  std::vector<Duration> latencies(workload.writer_count * workload.commit_count);
  std::optional<NightLoad> load;
  if (workload.has_night_load) load.emplace(replicas);
  Duration client_time = -get_cpu_time(std::array{getpid()});
  Duration replica_time = -get_cpu_time(replicas.get_process_ids());
  const Timestamp start_time = get_monotonic_time();
  run_in_parallel(workload.writer_count, workload.writer_count, [&](std::size_t index) {
    write_streams(*replicas.connect(), workload, index,
                  std::span(latencies).subspan(index * workload.commit_count, workload.commit_count));
  });
  const Duration duration = get_monotonic_time() - start_time;
  client_time += get_cpu_time(std::array{getpid()});
  replica_time += get_cpu_time(replicas.get_process_ids());
  const std::size_t load_commit_count = load ? load->get_commit_count() : 0;
  load.reset();
  run_in_parallel(workload.writer_count, workload.writer_count,
                  [&](std::size_t index) { verify_streams(*replicas.connect(), workload, index); });
  const auto record_count = static_cast<double>(
      latencies.size() * workload.streams_per_writer * workload.records_per_commit + load_commit_count);
  fmt::print("{}; CPU us/record: client {:.2f}, replica {:.2f}\n",
             format_row(workload.name, latencies, record_count, duration),
             static_cast<double>(client_time) / kMicrosecond / record_count,
             static_cast<double>(replica_time) / kMicrosecond / record_count / 3);
}

void run_benchmark(const Path& data_directory, std::size_t writer_count, std::size_t commit_count,
                   std::span<char*> row_prefixes) {
  const auto is_selected = [&](const Workload& workload) {
    return row_prefixes.empty() ||
           std::ranges::any_of(row_prefixes, [&](const char* prefix) { return workload.name.starts_with(prefix); });
  };
  retain_freed_memory();  // As in every node.
  const TemporaryDirectory directory(data_directory);
  Timestamp start_time = get_monotonic_time();
  ReplicaProcesses replicas(directory.get_path());
  replicas.connect()->open_sink("first", StreamClass::kDependent)->wait_for_commit();
  fmt::print("start-up     {} ms\n", (get_monotonic_time() - start_time) / kMillisecond);
  for (const Workload& workload : std::vector<Workload>{
           {"serial", 1, 1, commit_count, 1, 200},
           {"concurrent", writer_count, 1, commit_count / 5 + 1, 1, 200},
           {"pipelined", writer_count, 1, commit_count / 100 + 1, 64, 64},
           // The log files reach their full size during the first of these two.
           {"batched-cold", writer_count / 4 + 1, 1, commit_count / 5 + 1, 512, 64, StreamClass::kDependent, 512},
           {"batched", writer_count / 4 + 1, 1, commit_count / 2 + 1, 512, 64, StreamClass::kDependent, 512},
           {"single", writer_count / 4 + 1, 1, commit_count / 2 + 1, 512, 64},
           {"bulk", 1, 257, commit_count / 500 + 1, 1, 20'000, StreamClass::kBulk},
           {"night", 1, 1, commit_count, 1, 200, StreamClass::kDependent, 1, true}}) {
    if (is_selected(workload)) run_workload(replicas, workload);
  }
  const Workload probe_workload{"device", writer_count / 4 + 1, 1, commit_count / 2 + 1, 512, 64};
  if (is_selected(probe_workload)) run_device_probe(directory.get_path(), probe_workload);
  start_time = get_monotonic_time();
  replicas.stop_all(SIGTERM);
  fmt::print("shutdown     {} ms\n", (get_monotonic_time() - start_time) / kMillisecond);
}

}  // namespace
}  // namespace lomond

int main(int argc, char** argv) {
  if (argc < 2) {
    fmt::print(stderr, "usage: journal_commit DATA_DIRECTORY [WRITER_COUNT [COMMIT_COUNT [ROW_PREFIX...]]]\n");
    return 2;
  }
  lomond::run_benchmark(argv[1], argc > 2 ? std::stoul(argv[2]) : 32, argc > 3 ? std::stoul(argv[3]) : 5000,
                        std::span(argv, argc).subspan(std::min(argc, 4)));
}
