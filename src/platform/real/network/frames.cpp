#include "platform/real/network/frames.hpp"

#include <algorithm>
#include <utility>

namespace tidewright::platform {

std::span<std::byte> FrameReader::room() {
  if (body_) return {body_.get() + filled_, size_ - filled_};
  return std::span(header_).subspan(filled_);
}

bool FrameReader::advance(std::size_t count, std::vector<Arrival>& whole, std::size_t kept_bytes_max) {
  filled_ += count;
  if (!room().empty()) return true;
  filled_ = 0;
  const auto header = load<FrameHeader>(header_.data());
  const auto kind = FrameKind(header >> 28);
  if (!body_) {
    left_ = header & 0x0fff'ffff;
    if (left_ > frame_bytes_max || kind > FrameKind::goodbye) return false;
    is_skipping_ = false;
    if (left_ == 0) whole.push_back({kind});
  } else {
    const ByteView body(body_.get(), size_);
    if (!std::exchange(is_skipping_, true)) whole.push_back({kind, {std::move(body_), body}});
    body_.reset();
  }
  size_ = std::min(left_, kept_bytes_max);
  left_ -= size_;
  // It takes no memory until the bytes come
  if (size_ > 0) body_ = std::make_shared_for_overwrite<std::byte[]>(size_);
  return true;
}

FrameWriter::FrameWriter(Frame frame) : frame_(std::move(frame)), left_(frame_.size()) {}

ByteView FrameWriter::rest_of_piece() {
  while (true) {
    const ByteView piece = piece_ == 0 ? ByteView(frame_.head) : frame_.pieces[piece_ - 1].view();
    if (taken_ < piece.size() || left_ == 0) return piece.subspan(taken_);
    ++piece_;
    taken_ = 0;
  }
}

ByteView FrameWriter::take(std::size_t most) {
  const ByteView rest = rest_of_piece(), taken = rest.first(std::min(most, rest.size()));
  taken_ += taken.size();
  left_ -= taken.size();
  return taken;
}

bool Outbox::push(Frame frame) {
  Queue& queue = queues_[std::size_t(frame.kind)];
  const std::size_t bytes = sizeof(FrameHeader) + frame.size();
  if (queue.bytes >= bytes_max[std::size_t(frame.kind)]) return false;
  if (*total_ >= total_bytes_wanted_max && queue.bytes > 0) return false;
  const std::size_t kept_for_control = frame.kind == FrameKind(Channel::control) ? 0 : frame_bytes_max;
  if (*total_ + bytes + kept_for_control > total_bytes_max && bytes > small_frame_bytes) return false;
  const std::scoped_lock lock(mutex_);
  queue.bytes += bytes;
  *total_ += bytes;
  queue.frames.push_back(std::move(frame));
  return true;
}

std::optional<Frame> Outbox::pop() {
  const std::scoped_lock lock(mutex_);
  for (Queue& queue : queues_) {
    if (queue.frames.empty()) continue;
    Frame frame = std::move(queue.frames.front());
    queue.frames.pop_front();
    queue.bytes -= sizeof(FrameHeader) + frame.size();
    *total_ -= sizeof(FrameHeader) + frame.size();
    return frame;
  }
  return std::nullopt;
}

void Outbox::clear() {
  while (pop()) {
  }
}

std::size_t Outbox::bytes() const {
  std::size_t total = 0;
  for (const Queue& queue : queues_) total += queue.bytes;
  return total;
}

}  // namespace tidewright::platform
