// Frames in a stream of bytes. Each has a header of 32 bits: 4 of kind above 28 of size.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <mutex>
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

// To be sent.
struct Frame {
  FrameKind kind{};
  Bytes head;
  std::vector<SharedView> pieces;

  std::size_t size() const { return head.size() + size_of(pieces); }
};

struct Arrival {
  FrameKind kind{};
  SharedView body;
};

// The first frame in each direction. Its layout must never change.
struct Hello {
  std::string version;  // both sides must have the same
  std::string address;  // empty for a client

  void serialize(auto& archive) { archive(version, address); }
};

// Cuts a stream into frames. Each is decrypted straight into a buffer of its own, which a receiver may keep.
class FrameReader {
 public:
  std::span<std::byte> room();  // for the next bytes; never empty
  // That many have been put there. Adds the frame that they complete, if any, to `whole`. False if a header
  // is impossible. Of a longer frame only `kept_bytes_max` are added, as soon as they have come.
  bool advance(std::size_t count, std::vector<Arrival>& whole, std::size_t kept_bytes_max = frame_bytes_max);
  bool is_within_frame() const { return body_ || filled_ > 0; }

 private:
  std::array<std::byte, sizeof(FrameHeader)> header_{};
  std::shared_ptr<std::byte[]> body_;  // null while a header comes
  std::size_t size_ = 0, filled_ = 0;
  std::size_t left_ = 0;  // of the frame, beyond `body_`
  bool is_skipping_ = false;
};

// Goes through a frame's bytes, without its header.
class FrameWriter {
 public:
  FrameWriter() = default;
  explicit FrameWriter(Frame frame);

  std::size_t left() const { return left_; }
  std::size_t in_a_row() { return rest_of_piece().size(); }
  ByteView take(std::size_t most);  // of those in a row

 private:
  ByteView rest_of_piece();

  Frame frame_;
  std::size_t left_ = 0;
  std::size_t piece_ = 0, taken_ = 0;  // the head is the first
};

// The frames that wait for one peer. Each channel has its own bound, so none can crowd out another, and the
// outboxes that share a Total have one together. The loop pushes, and any thread may pop.
class Outbox {
 public:
  // A channel takes frames until it holds this much.
  static constexpr std::array<std::size_t, channel_count> bytes_max{8 * MiB, 8 * MiB, 16 * MiB, 32 * MiB,
                                                                    1 * MiB};
  // Of all outboxes. Beyond the first, only an empty channel takes a frame, so peers that keep up are still
  // served. Beyond the second, it takes only a small one.
  static constexpr std::size_t total_bytes_wanted_max = 96 * MiB, total_bytes_max = 128 * MiB;
  static constexpr std::size_t small_frame_bytes = 4 * KiB;
  using Total = std::shared_ptr<std::atomic<std::size_t>>;

  explicit Outbox(Total total) : total_(std::move(total)) {}
  ~Outbox() { clear(); }

  bool push(Frame frame);
  std::optional<Frame> pop();  // of the earliest channel that has one
  void clear();
  bool empty() const { return bytes() == 0; }
  std::size_t bytes() const;
  std::size_t bytes(Channel channel) const { return queues_[std::size_t(channel)].bytes; }

 private:
  struct Queue {
    std::list<Frame> frames;  // an empty deque would cost 600 bytes, for each of thousands of peers
    std::atomic<std::size_t> bytes = 0;
  };
  const Total total_;
  std::mutex mutex_;
  std::array<Queue, channel_count> queues_;
};

}  // namespace tidewright::platform
