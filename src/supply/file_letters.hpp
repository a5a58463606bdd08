// What nodes say to each other about wind files. Any letter may be lost; the asker repeats itself.
#pragma once

#include <variant>

#include "base/ids.hpp"
#include "field/slab.hpp"

namespace tidewright::supply {

// Names a request. A node counts up from a random number, so a late answer to its last life fits nothing.
using Ticket = std::uint64_t;

struct Want {
  Ticket ticket = 0;
  field::SlabKey slab;
  field::Box box;

  void serialize(auto& archive) { archive(ticket, slab, box); }
};

struct Ask {
  JobId job = 0;
  std::vector<Want> wants;
  std::vector<field::SlabKey> soon;  // worth reading ahead; nothing is sent back

  void serialize(auto& archive) { archive(job, wants, soon); }
};

// The floats follow in the letter's body, box after box.
struct Delivery {
  JobId job = 0;
  std::vector<std::pair<Ticket, std::uint32_t>> bytes;

  void serialize(auto& archive) { archive(job, bytes); }
};

// The answer to a repeated Ask when the disk is slow, so that the asker does not add to its load.
struct Coming {
  std::vector<Ticket> tickets;

  void serialize(auto& archive) { archive(tickets); }
};

// The reader could not read the file. It may be alone in that, so the asker tries for itself.
struct Refusal {
  std::vector<Ticket> tickets;

  void serialize(auto& archive) { archive(tickets); }
};

using FileLetter = std::variant<Ask, Delivery, Coming, Refusal>;

constexpr std::size_t wants_per_ask_max = 2048;

}  // namespace tidewright::supply
