// What nodes say to each other on Channel::wind. Any message may be lost; the asker finds out, and repeats.
#pragma once

#include <variant>

#include "base/ids.hpp"
#include "base/wire.hpp"
#include "field/slab.hpp"

namespace tidewright::supply {

// Names one wanted part. A node counts up from a random number, so a late answer to its last life fits
// nothing.
using Ticket = std::uint64_t;

struct Want {
  std::uint32_t variable = 0;
  std::uint32_t slab = 0;
  field::Box box;

  void serialize(auto& archive) { archive(variable, slab, box); }
};

// Asks for parts of one snapshot. Their tickets count up from `first`, which also names the request.
struct Ask {
  static constexpr std::uint8_t a_step_waits = 0;

  JobId job = 0;
  Ticket first = 0;
  std::uint32_t member = 0, snapshot = 0;
  std::uint32_t oldest = 0;  // of the member's snapshots that the asker still needs
  std::uint8_t urgency = 0;  // a_step_waits, or else one more than the windows until it is needed
  std::vector<Want> wants;
  bool reads_nothing = false;  // the parts of slabs that are neither there nor being read are then refused

  field::SlabKey slab_of(const Want& want) const { return {member, snapshot, want.variable, want.slab}; }
  void serialize(auto& archive) {
    archive(job, first, member, snapshot, oldest, urgency, wants, reads_nothing);
  }
};

// The floats follow it in the frame, part after part.
struct Delivery {
  std::vector<std::pair<Ticket, std::uint32_t>> bytes;

  void serialize(auto& archive) { archive(bytes); }
};

// Asks after requests that are overdue. The reply is always an Unknown, so it also shows that the reader
// lives, and a slow disk is waited for.
struct Probe {
  std::vector<Ticket> requests;

  void serialize(auto& archive) { archive(requests); }
};

// Those of the probed requests that the reader is not working on.
struct Unknown {
  std::vector<Ticket> requests;

  void serialize(auto& archive) { archive(requests); }
};

// The reader gives up the rest of a request. It may be alone in its trouble, so the asker tries elsewhere.
struct Refusal {
  Ticket request = 0;
  std::optional<Error> error;  // nothing if the source is not to blame

  void serialize(auto& archive) { archive(request, error); }
};

// A reader is holding others back for this asker. It wants a Progress once the asker's oldest is another.
struct Watch {
  JobId job = 0;
  std::uint32_t member = 0, oldest = 0;

  void serialize(auto& archive) { archive(job, member, oldest); }
};

struct Progress {
  JobId job = 0;
  std::uint32_t member = 0;
  std::optional<std::uint32_t> oldest;

  void serialize(auto& archive) { archive(job, member, oldest); }
};

// Asks for ranges of an object as the store has them: to be read along with those of other nodes, or only
// if they are in the disk cache.
struct RangeAsk {
  struct Range {
    Ticket ticket = 0;
    std::uint64_t offset = 0, bytes = 0;

    void serialize(auto& archive) { archive(ticket, offset, bytes); }
  };

  JobId job = 0;
  std::uint32_t file = 0;  // of the job's wind, to which the object belongs
  platform::Object object;
  bool from_disk = false;
  std::vector<Range> ranges;

  void serialize(auto& archive) { archive(job, file, object, from_disk, ranges); }
};

// The bytes follow it in the frame. With none, the range is refused.
struct RangeAnswer {
  Ticket range = 0;

  void serialize(auto& archive) { archive(range); }
};

// These are still to be answered. An asker soon gives up those of which it hears nothing.
struct RangesHeld {
  std::vector<Ticket> ranges;

  void serialize(auto& archive) { archive(ranges); }
};

using Message =
    std::variant<Ask, Delivery, Probe, Unknown, Refusal, Watch, Progress, RangeAsk, RangeAnswer, RangesHeld>;

constexpr std::size_t wants_per_ask_max = 4096;

}  // namespace tidewright::supply
