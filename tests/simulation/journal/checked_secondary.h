// A secondary instance that checks each record that its replica calls saved. Unlike a real one, it continues after a
// record that differs from its own.
#pragma once

#include "journal/client/stream_proposer.h"
#include "tests/simulation/journal/checked_clients.h"

namespace lomond::journal {

class CheckedSecondary {
 public:
  CheckedSecondary(Simulator& simulator, SimulatedRouter& router, StreamOracle& oracle, int replica_index)
      : simulator_(simulator), router_(router), oracle_(oracle), replica_index_(replica_index), cursor_{oracle.name} {
    open_extent();
    run_turn();
  }
  CheckedSecondary(const CheckedSecondary&) = delete;
  CheckedSecondary& operator=(const CheckedSecondary&) = delete;

 private:
  void open_extent() {
    proposer_ = std::make_shared<StreamProposer>(router_.get_client(router_.find_group(cursor_.extent)), cursor_.extent,
                                                 replica_index_, 0, 0);
  }

  void run_turn() {
    if (const std::optional<RecordBuffer> records = proposer_->take_batch()) {
      for (Decoder decoder(records->get_batch().records); !decoder.is_at_end();)
        oracle_.observe_record(next_index_++, decoder.read<ByteSpan>());
    }
    if (const std::optional<CommittedPrefix> prefix = proposer_->get_sealed_prefix()) {
      if (!is_link(prefix->seal)) return oracle_.observe_length(next_index_, true);
      cursor_.follow_link(prefix->seal, prefix->record_count);
      open_extent();
    }
    if (!proposer_->is_pending()) proposer_->propose_record(oracle_.draw_record(next_index_, simulator_.random));
    simulator_.schedule_event(simulator_.draw_delay(kMillisecond), [this, weak = std::weak_ptr(proposer_)] {
      if (!weak.expired()) run_turn();
    });
  }

  Simulator& simulator_;
  SimulatedRouter& router_;
  StreamOracle& oracle_;
  const int replica_index_;
  ExtentCursor cursor_;
  std::uint64_t next_index_ = 0;
  std::shared_ptr<StreamProposer> proposer_;
};

}  // namespace lomond::journal
