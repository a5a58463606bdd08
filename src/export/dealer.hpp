// The client's share of a parallel export: it deals ranges of bands to the nodes' scribes.
//
// A band is the same bytes whoever writes it. So a node that has died, paused or hung needs no
// detecting: once every part has been dealt, idle nodes are given those that are overdue.
#pragma once

#include "export/export.hpp"
#include "export/scribe.hpp"

namespace tidewright::exports {

// Has the nodes write the bands of a store that has been created, and returns the tally of them all.
// Fails once every node has failed three times or has been silent for a minute.
Result<Tally> deal_bands(const Scribes& scribes, const Layout& layout, const job::Selection* selection,
                         const std::filesystem::path& store);

}  // namespace tidewright::exports
