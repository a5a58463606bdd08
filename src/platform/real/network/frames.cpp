#include "platform/real/network/frames.hpp"

#include <algorithm>
#include <utility>

namespace tidewright::platform {
namespace {

constexpr std::size_t header_bytes = sizeof(FrameHeader);

FrameKind kind_of(ByteView frame) { return FrameKind(load<FrameHeader>(frame.data()) >> 28); }

// The size, with its header, of the frame that begins `start`, as far as can be told; 0 if it is impossible.
std::size_t extent_of(ByteView start) {
  if (start.size() < header_bytes) return header_bytes;
  const std::size_t size = load<FrameHeader>(start.data()) & 0x0fff'ffff;
  return size > frame_bytes_max || kind_of(start) > FrameKind::goodbye ? 0 : header_bytes + size;
}

}  // namespace

bool FrameReader::feed(ByteView bytes, const Deliver& deliver, std::size_t kept_bytes_max) {
  while (true) {
    const std::size_t skipped = std::min(skipping_, bytes.size());
    skipping_ -= skipped;
    bytes = bytes.subspan(skipped);
    // Frames that lie whole in `bytes` are delivered from there, without a copy.
    const ByteView start = partial_.empty() ? bytes : ByteView(partial_);
    const std::size_t whole = extent_of(start), extent = std::min(whole, header_bytes + kept_bytes_max);
    if (extent == 0) return false;
    if (start.size() >= extent) {
      if (!deliver(kind_of(start), start.subspan(header_bytes, extent - header_bytes))) return false;
      if (partial_.empty()) bytes = bytes.subspan(extent);
      partial_ = Bytes();
      skipping_ = whole - extent;
      continue;
    }
    if (bytes.empty()) return true;
    const std::size_t taken = std::min(bytes.size(), extent - partial_.size());
    partial_.reserve(extent);  // takes no memory until the bytes come
    append(partial_, bytes.first(taken));
    bytes = bytes.subspan(taken);
  }
}

bool Outbox::push(Channel channel, Bytes frame) {
  Queue& queue = queues_[std::size_t(channel)];
  if (queue.bytes >= bytes_max[std::size_t(channel)]) return false;
  queue.bytes += header_bytes + frame.size();
  queue.frames.push_back(std::move(frame));
  return true;
}

std::optional<Frame> Outbox::pop() {
  for (std::size_t channel = 0; channel < channel_count; ++channel) {
    Queue& queue = queues_[channel];
    if (queue.frames.empty()) continue;
    Frame frame{FrameKind(channel), std::move(queue.frames.front())};
    queue.frames.pop_front();
    queue.bytes -= header_bytes + frame.body.size();
    return frame;
  }
  return std::nullopt;
}

bool Outbox::empty() const { return bytes() == 0; }

std::size_t Outbox::bytes() const {
  std::size_t total = 0;
  for (const Queue& queue : queues_) total += queue.bytes;
  return total;
}

}  // namespace tidewright::platform
