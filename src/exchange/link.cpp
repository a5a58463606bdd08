#include "exchange/link.hpp"

#include <algorithm>
#include <utility>

namespace tidewright::exchange {
namespace {

constexpr std::size_t batch_bytes = 96 * KiB;
constexpr std::size_t credit_bytes = MiB;  // for each lane
constexpr std::chrono::milliseconds doubted_after{500};
constexpr std::size_t unechoed_frames_max = 256;  // older ones are taken to be lost

// Moves `echoed` up to `echo`, if that lies between it and `sent`.
bool accept(std::uint32_t& echoed, std::uint32_t echo, std::uint32_t sent) {
  if (echo == echoed || sent - echo > sent - echoed) return false;
  echoed = echo;
  return true;
}

}  // namespace

Link::Link(platform::Peer peer, std::uint32_t origin)
    : peer_(peer), sent_{origin, origin, {origin, origin}}, echoed_(sent_) {}

void Link::add(Lane lane, const Envelope& envelope, ByteView head, Body body, Instant now, Instant due) {
  Queue& queue = lanes_[static_cast<std::size_t>(lane)];
  const std::size_t size = sizeof envelope + envelope.size;
  if (queue.batches.empty() || queue.batches.back().letter_bytes() >= batch_bytes) {
    queue.batches.emplace_back(std::max(body.owner ? 0 : size, queue.usual_bytes) + KiB / 2);
    queue.begun.push_back(now);
  }
  queue.batches.back().add(envelope, head, body);
  queue.bytes += size;
  urgent_ |= envelope.topic != Topic::results;
  wake_by(due);
}

bool Link::has_full_batch() const {
  for (std::size_t lane = 0; lane < lane_count; ++lane)
    if (lanes_[lane].bytes >= batch_bytes && in_flight(lane) < credit_bytes) return true;
  return false;
}

bool Link::can_send() const {
  for (std::size_t lane = 0; lane < lane_count && !broken_; ++lane)
    if (lanes_[lane].bytes > 0 && in_flight(lane) < credit_bytes) return true;
  return false;
}

std::vector<Frame> Link::flush(NodeId self, const Load& load, bool probe, Instant now) {
  using Reply = FrameHeader::Reply;
  std::vector<Frame> frames;
  Instant oldest = Instant::max();
  const auto stamp = [&](Batch letters, Reply reply) {
    if (reply != Reply::none) {
      if (sent_.frames++ == echoed_.frames) unanswered_since_ = now;
      unechoed_.push_back(std::exchange(oldest, Instant::max()));
      if (unechoed_.size() > unechoed_frames_max) unechoed_.pop_front();
    }
    frames.push_back(std::move(letters).frame({self, reply, sent_, seen_, load}));
  };

  const Reply reply = work_waiting_us_ > 0 ? Reply::soon : Reply::at_leisure;
  std::optional<Batch> frame;  // the lanes share one if their batches are small
  for (std::size_t lane = 0; lane < lane_count && !broken_; ++lane) {
    Queue& queue = lanes_[lane];
    for (; !queue.batches.empty() && in_flight(lane) < credit_bytes; queue.batches.pop_front()) {
      Batch& batch = queue.batches.front();
      if (frame && frame->letter_bytes() + batch.letter_bytes() + sizeof(FrameHeader) > batch_bytes)
        stamp(*std::exchange(frame, {}), reply);
      oldest = std::min(oldest, queue.begun.front());
      queue.begun.pop_front();
      queue.bytes -= batch.letter_bytes();
      queue.usual_bytes = std::min(std::max(batch.copied_bytes(), queue.usual_bytes / 4 * 3), batch_bytes);
      sent_.bytes[lane] += batch.letter_bytes();
      sent_.work_us += std::exchange(work_waiting_us_, 0);
      if (frame)
        frame->add(std::move(batch));
      else
        frame = std::move(batch);
    }
  }
  // Every frame puts off the next probe, so on a link that is in doubt every frame must be one.
  probe |= broken_ || unanswered_for(now) > doubted_after;
  if (frame)
    stamp(std::move(*frame), reply);
  else
    stamp(Batch(), probe ? Reply::soon : Reply::none);

  told_ = seen_;
  backlog_told_us_ = load.backlog_us;
  last_sent_ = now;
  due_ = Instant::max();
  urgent_ = false;
  return frames;
}

std::vector<Bytes> Link::withdraw() {
  std::vector<Bytes> batches;
  for (Queue& queue : lanes_) {
    for (Batch& batch : queue.batches) batches.push_back(std::move(batch).joined());
    queue.batches.clear();
    queue.begun.clear();
    queue.bytes = 0;
  }
  work_waiting_us_ = 0;
  urgent_ = false;
  return batches;
}

void Link::hear(const FrameHeader& header, std::size_t lanes_with_room, Instant now) {
  const Totals granted = std::exchange(seen_, header.sent);
  for (std::size_t lane = lanes_with_room; lane < lane_count; ++lane) seen_.bytes[lane] = granted.bytes[lane];
  load_ = header.load;
  last_heard_ = now;

  if (accept(echoed_.frames, header.echo.frames, sent_.frames)) {
    while (unechoed_.size() > sent_.frames - echoed_.frames) unechoed_.pop_front();
    unanswered_since_ = now;
    broken_ = false;
    ever_answered_ = true;
  }
  accept(echoed_.work_us, header.echo.work_us, sent_.work_us);
  for (std::size_t lane = 0; lane < lane_count; ++lane)
    accept(echoed_.bytes[lane], header.echo.bytes[lane], sent_.bytes[lane]);
}

bool Link::owes_much_credit() const {
  for (std::size_t lane = 0; lane < lane_count; ++lane)
    if (seen_.bytes[lane] - told_.bytes[lane] >= credit_bytes / 4) return true;
  return false;
}

bool Link::has_credit(Lane lane) const {
  const auto index = static_cast<std::size_t>(lane);
  return in_flight(index) + lanes_[index].bytes < 2 * credit_bytes;
}

platform::Duration Link::unanswered_for(Instant now) const {
  if (sent_.frames == echoed_.frames) return {};
  return std::max(now - unanswered_since_, platform::Duration(1));
}

Link::Instant Link::oldest_undelivered() const {
  Instant oldest = Instant::max();
  for (const Instant added : unechoed_) oldest = std::min(oldest, added);
  for (const Queue& queue : lanes_)
    if (!queue.begun.empty()) oldest = std::min(oldest, queue.begun.front());
  return oldest;
}

std::uint64_t Link::backlog_us() const {
  return std::uint64_t{load_.backlog_us} + (sent_.work_us - echoed_.work_us) + work_waiting_us_;
}

}  // namespace tidewright::exchange
