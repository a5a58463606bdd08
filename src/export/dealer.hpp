// The client's share of a parallel export: it deals ranges of bands to the nodes' scribes.
//
// A band is the same bytes whoever writes it. So a node that has died, paused or hung needs no
// detecting: once every part has been dealt, idle nodes are given those that are overdue.
#pragma once

#include "export/export.hpp"
#include "export/scribe.hpp"

namespace tidewright::exports {

struct Deal {
  const char* task = "write the export";  // as in "no node can ..."
  bool is_of_errands = false;
  Part message;
  std::deque<BandRange> parts;
  std::function<void(Part&)> complete;  // adds to the message what goes with its bands
  std::function<Result<>()> check;      // if given, it is called all along, and may end the work
};

std::size_t writers_among(const Scribes& scribes);
// Returns the tally of all the parts. Fails once every node has failed three times or has been silent for a
// minute, or at once if an errand meets bad input.
Result<Tally> deal(const Scribes& scribes, Deal work);

// Has the nodes write the bands of a store that has been created.
Result<Tally> deal_bands(const Scribes& scribes, const Layout& layout, const job::Selection* selection,
                         const std::filesystem::path& store);

}  // namespace tidewright::exports
