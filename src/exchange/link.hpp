// One node's side of a link: the batches that wait, the credit, and whether the far side answers.
#pragma once

#include <deque>

#include "exchange/batch.hpp"
#include "platform/clock.hpp"
#include "platform/network.hpp"

namespace tidewright::exchange {

class Link {
 public:
  using Instant = platform::Instant;

  // `origin` is random, so that an echo meant for an earlier incarnation is seen to be out of range.
  Link(platform::Peer peer, std::uint32_t origin);

  platform::Peer peer() const { return peer_; }

  // Sending.
  void add(Lane lane, const Envelope& envelope, ByteView head, Body body, Instant now, Instant due);
  void add_work(std::uint32_t work_us) { work_waiting_us_ += work_us; }
  void wake_by(Instant due) { due_ = std::min(due_, due); }
  Instant due() const { return due_; }
  bool has_full_batch() const;
  bool can_send() const;  // some letter that waits: the link is whole, and has credit for it
  bool has_urgent_letters() const { return urgent_; }
  // The frames that credit allows; one without letters if there is only an echo, a load or a probe.
  std::vector<Frame> flush(NodeId self, const Load& load, bool probe, Instant now);
  // All that waits, as frames without a valid header.
  std::vector<Bytes> withdraw();

  // Receiving. Credit is withheld from all but the first `lanes_with_room`.
  void hear(const FrameHeader& header, std::size_t lanes_with_room, Instant now);
  bool owes_much_credit() const;
  void mark_broken() { broken_ = true; }

  std::size_t waiting_bytes() const { return lanes_[0].bytes + lanes_[1].bytes; }
  std::size_t waiting_bytes(Lane lane) const { return lanes_[static_cast<std::size_t>(lane)].bytes; }
  bool has_credit(Lane lane) const;
  bool broken() const { return broken_; }
  bool ever_answered() const { return ever_answered_; }
  // How long the far side has owed an echo; zero if it owes none.
  platform::Duration unanswered_for(Instant now) const;
  // When the oldest letter that the far side has not echoed was added. Instant::max() if there is none.
  Instant oldest_undelivered() const;
  Instant last_sent() const { return last_sent_; }

  // The far side's load as last heard, and its backlog once it has all that we have for it.
  const Load& load() const { return load_; }
  Instant last_heard() const { return last_heard_; }
  std::uint64_t backlog_us() const;
  std::uint32_t backlog_told_us() const { return backlog_told_us_; }

 private:
  struct Queue {
    std::deque<Batch> batches;
    std::deque<Instant> begun;  // when each of them was
    std::size_t bytes = 0;
    std::size_t usual_bytes =
        0;  // copied into a large batch, lately: room for that spares the next one growing
  };

  std::uint32_t in_flight(std::size_t lane) const { return sent_.bytes[lane] - echoed_.bytes[lane]; }

  platform::Peer peer_;
  std::array<Queue, lane_count> lanes_;
  std::deque<Instant> unechoed_;  // for each frame that awaits an echo: when its oldest letter was added
  Totals sent_, echoed_;          // ours
  Totals seen_, told_;            // theirs
  std::uint32_t work_waiting_us_ = 0;
  std::uint32_t backlog_told_us_ = 0;
  Load load_;
  Instant due_ = Instant::max(), last_sent_{}, last_heard_{}, unanswered_since_{};
  bool urgent_ = false, broken_ = false, ever_answered_ = false;
};

}  // namespace tidewright::exchange
