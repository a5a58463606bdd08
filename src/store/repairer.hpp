// Carries out CopyOrders. A job may be waiting for a second copy, so those go many at a time, and then
// top-ups likewise. Spare copies go one by one, with rests.
#pragma once

#include "store/courier.hpp"
#include "store/store.hpp"

namespace tidewright::store {

class Repairer {
 public:
  Repairer(platform::Clock& clock, const Shelf& shelf, Courier& courier, std::size_t flying_bytes_max);

  void set_view(std::shared_ptr<const membership::View> view);
  void copy(const CopyOrder& order);
  // This node is tracing, so spare copies should leave it the disk.
  void note_new_chunk();
  void on_verdict(const Ticket& ticket, const Verdict& verdict);

 private:
  struct Flight {
    std::uint32_t bytes = 0;
    bool spare = false;
    platform::Instant began_at;
  };

  struct Task {
    CopyOrder order;                             // `first_leg` rises as the legs are sent
    std::optional<platform::Instant> lapses_at;  // unless it is repeated, or begun
  };

  void advance();
  bool send_next(std::deque<Task>& tasks);
  bool has_lapsed(const Task& task) const { return task.lapses_at && *task.lapses_at < clock_.now(); }
  bool is_flying(ChunkKey key) const;

  platform::Clock& clock_;
  const Shelf& shelf_;
  Courier& courier_;
  const std::size_t flying_bytes_max_;
  std::shared_ptr<const membership::View> view_;
  std::deque<Task> urgent_, top_ups_, spare_;
  std::map<std::pair<NodeId, ChunkKey>, Flight> flights_;
  std::size_t flying_bytes_ = 0;
  std::unique_ptr<platform::Alarm> rest_;
  platform::Instant tracing_until_;
};

}  // namespace tidewright::store
