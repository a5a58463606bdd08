// What crosses a link: a FrameHeader, then letters, each an Envelope and its bytes.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace tidewright::exchange {

// Stepping waits for particles. Results pass between all nodes and all homes, and can wait for company.
enum class Topic : std::uint8_t { particles, results, stealing };
constexpr std::size_t topic_count = 3;

constexpr std::size_t letter_bytes_max = MiB;

// Letters on their last stop are always taken in, so that lane always drains. The other has credit of its
// own, and waits only on the first. So no cycle of full buffers can form.
enum class Lane : std::uint8_t { last_stop, relayed };
constexpr std::size_t lane_count = 2;

// How busy a node is. It rides on every frame, so that no other traffic is needed to balance.
struct Load {
  static constexpr std::uint32_t full = 0xffffffff;

  // The windows in which the node has particles of one job's member.
  struct Mark {
    std::uint32_t tag = 0;     // 0: unused
    std::uint32_t window = 0;  // the oldest
    std::uint32_t mean_window = 0;
  };

  std::uint32_t backlog_us = 0;        // of work that could be stepped now, for each thread
  std::uint32_t usual_backlog_us = 0;  // the same, averaged over the last few rounds
  std::array<Mark, 8> marks{};
};

// Totals for one direction of a link. They wrap round, and only their differences mean anything.
// The receiver echoes the latest it has seen, so a later frame makes up for any that was lost.
struct Totals {
  std::uint32_t frames = 0;
  std::uint32_t work_us = 0;
  std::array<std::uint32_t, lane_count> bytes{};
};

struct FrameHeader {
  enum class Reply : std::uint16_t { none, at_leisure, soon };

  NodeId from = no_node;
  Reply reply = Reply::none;
  Totals sent;
  Totals echo;
  Load load;
};
static_assert(std::has_unique_object_representations_v<FrameHeader>);

struct Envelope {
  std::uint32_t size = 0;
  NodeId from = no_node;
  NodeId to = no_node;
  Topic topic = Topic::particles;
  std::array<std::uint8_t, 3> unused{};
};
static_assert(std::has_unique_object_representations_v<Envelope>);

// Calls visit(envelope, letter) for each letter of a frame, as far as they are well formed.
void for_each_letter(ByteView frame, auto&& visit) {
  ByteView rest = frame.subspan(std::min(frame.size(), sizeof(FrameHeader)));
  while (rest.size() >= sizeof(Envelope)) {
    const auto envelope = load<Envelope>(rest.data());
    rest = rest.subspan(sizeof envelope);
    if (envelope.size > rest.size() || static_cast<std::size_t>(envelope.topic) >= topic_count) return;
    visit(envelope, rest.first(envelope.size));
    rest = rest.subspan(envelope.size);
  }
}

}  // namespace tidewright::exchange
