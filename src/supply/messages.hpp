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
  JobId job = 0;
  Ticket first = 0;
  std::uint32_t member = 0, snapshot = 0;
  std::uint32_t oldest = 0;  // of the member's snapshots that the asker still needs
  std::uint8_t windows_ahead = 0;
  std::vector<Want> wants;

  field::SlabKey slab_of(const Want& want) const { return {member, snapshot, want.variable, want.slab}; }
  void serialize(auto& archive) { archive(job, first, member, snapshot, oldest, windows_ahead, wants); }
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

using Message = std::variant<Ask, Delivery, Probe, Unknown, Refusal>;

constexpr std::size_t wants_per_ask_max = 4096;

}  // namespace tidewright::supply
