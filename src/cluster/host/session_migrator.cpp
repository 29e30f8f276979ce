#include "cluster/host/session_migrator.h"

#include <fstream>

namespace lomond {
namespace {
constexpr Duration kPlacementPollInterval = 100 * kMillisecond;
}

SessionMigrator::SessionMigrator(EventLoop& loop, NodeContext& context, WorkerPool& pool, WindowSet& windows,
                                 std::size_t placement_count)
    : context_(context),
      pool_(pool),
      windows_(windows),
      load_{.placement_count = placement_count},
      placement_timer_(loop, [this] { apply_placements(); }),
      load_timer_(loop, [this] { measure_load(); }) {
  idle_meter_.measure_idle_share(std::ifstream("/proc/stat"));  // Starts the first period.
  placement_timer_.schedule_periodic(kPlacementPollInterval);
  load_timer_.schedule_periodic(kLoadPeriod);
  report_load();
}

void SessionMigrator::apply_placements() {
  for (const auto& [session, host] : context_.get_directory().get_placements().subspan(load_.placement_count)) {
    if (host != context_.get_launch().node_index) {
      pool_.remove_session(session);
    } else if (windows_.can_open_window()) {
      windows_.adopt_session(session);
      context_.update_status([](NodeStatus& status) {
        status.is_done = false;
        status.progress = 0;
      });
    } else {
      return;
    }
    ++load_.placement_count;
    report_load();
  }
}

void SessionMigrator::measure_load() {
  load_.idle_share = idle_meter_.measure_idle_share(std::ifstream("/proc/stat"));
  report_load();
}

void SessionMigrator::report_load() {
  load_.movable_strategy = pool_.find_movable_strategy();
  load_.can_adopt = windows_.can_open_window() && windows_.has_memory_for_window();
  context_.update_status([this](NodeStatus& status) { status.load = load_; });
}

}  // namespace lomond
