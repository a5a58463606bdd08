// Frames in a stream of bytes. Each has a header of 32 bits: 4 of kind above 28 of size.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>
#include <string>

#include "platform/network.hpp"

namespace tidewright::platform {

// The first kinds are the channels.
enum class FrameKind : std::uint8_t { hello = channel_count, goodbye };

using FrameHeader = std::uint32_t;

constexpr FrameHeader frame_header(FrameKind kind, std::size_t size) {
  return FrameHeader(kind) << 28 | FrameHeader(size);
}

struct Frame {
  FrameKind kind{};
  Bytes body;
};

// The first frame in each direction. Its layout must never change.
struct Hello {
  std::string version;  // both sides must have the same
  std::string address;  // empty for a client

  void serialize(auto& archive) { archive(version, address); }
};

// Cuts a stream into frames. It keeps only the frame that is incomplete.
class FrameReader {
 public:
  using Deliver = std::function<bool(FrameKind, ByteView)>;

  // False, for good, if a header is impossible or `deliver` returns false.
  // Of a longer frame only `kept_bytes_max` are delivered, as soon as they have come, and the rest is
  // skipped.
  bool feed(ByteView bytes, const Deliver& deliver, std::size_t kept_bytes_max = frame_bytes_max);
  bool is_within_frame() const { return !partial_.empty(); }

 private:
  Bytes partial_;
  std::size_t skipping_ = 0;
};

// The frames that wait for one peer. Each channel has its own bound, so none can crowd out another.
class Outbox {
 public:
  // A channel takes frames until it holds this much.
  static constexpr std::array<std::size_t, channel_count> bytes_max{8 * MiB, 8 * MiB, 16 * MiB, 32 * MiB,
                                                                    1 * MiB};

  bool push(Channel channel, Bytes frame);
  std::optional<Frame> pop();  // of the earliest channel that has one
  bool empty() const;
  std::size_t bytes() const;
  std::size_t bytes(Channel channel) const { return queues_[std::size_t(channel)].bytes; }

 private:
  struct Queue {
    std::list<Bytes> frames;  // an empty deque would cost 600 bytes, for each of thousands of peers
    std::size_t bytes = 0;
  };
  std::array<Queue, channel_count> queues_;
};

}  // namespace tidewright::platform
