#include "roles/engine/instrument_books.h"

#include <ranges>

#include "protocol/itch.h"

namespace lomond {
namespace {

// One instrument's part of a chunk. It is copied only if it is not contiguous.
class InstrumentMessages {
 public:
  void add_frame(ByteSpan frame) {
    if (frame.data() != run_.data() + run_.size()) {
      append_bytes(earlier_runs_, run_);
      run_ = frame.first(0);
    }
    run_ = {run_.data(), run_.size() + frame.size()};
    ++count_;
  }

  ByteSpan join_frames() {
    if (earlier_runs_.empty()) return run_;
    append_bytes(earlier_runs_, std::exchange(run_, {}));
    return earlier_runs_;
  }

  std::uint32_t get_count() const { return count_; }

 private:
  ByteSpan run_;
  Bytes earlier_runs_;
  std::uint32_t count_ = 0;
};

// Numbers the locates of one partition.
std::size_t get_index_in_partition(Locate locate) { return locate / (kPartitionCount - 1); }

}  // namespace

void InstrumentBooks::add_instrument(Locate locate) {
  normalizers_.try_emplace({get_partition(locate), locate}, SymbolSelection{.is_all = true}, true);
}

void InstrumentBooks::merge_books(InstrumentBooks& other) { normalizers_.merge(other.normalizers_); }

bool InstrumentBooks::remove_instruments(const std::function<bool(Locate)>& is_removed) {
  return std::erase_if(normalizers_, [&](const auto& entry) { return is_removed(entry.first.second); }) != 0;
}

ChunkSelection InstrumentBooks::get_selection() const {
  ChunkSelection selection;
  for (const auto& [key, normalizer] : normalizers_) selection.add_locate(key.second);
  return selection;
}

void InstrumentBooks::add_chunk(PartitionId partition, ByteSpan chunk, std::vector<InstrumentImage>* images) {
  const std::ranges::subrange instruments(normalizers_.lower_bound({partition, 0}),
                                          normalizers_.upper_bound({partition, UINT16_MAX}));
  std::vector<std::optional<InstrumentMessages>> messages;
  for (const auto& [key, normalizer] : instruments) {
    messages.resize(get_index_in_partition(key.second));
    messages.emplace_back(std::in_place);
  }
  for (const itch::MessageView message : itch::MessageRange(chunk)) {
    const std::size_t index = get_index_in_partition(message.get_stock_locate());
    if (index < messages.size() && messages[index]) messages[index]->add_frame(message.get_frame());
  }
  for (auto& [key, normalizer] : instruments) {
    InstrumentMessages& part = messages[get_index_in_partition(key.second)].value();
    if (images == nullptr) {
      normalizer.apply_chunk(part.join_frames());
    } else {
      normalizer.normalize_chunk(part.join_frames(),
                                 images->emplace_back(InstrumentImage{key.second, part.get_count()}).buffer);
    }
  }
}

}  // namespace lomond
