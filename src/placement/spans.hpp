// Which span of a pool's seats owns each member's tiles. A move makes the new owners read several snapshots
// again, so it is rare.
#pragma once

#include "job/first_spans.hpp"

namespace tidewright::placement {

using Spans = std::map<std::uint32_t, job::NodeSpan>;  // by member

// Of a member that begins while the `others` run. One that has waited its turn goes where one has ended.
job::NodeSpan first_span(const job::FirstSpans& first, std::uint32_t member, const Spans& others);

// Members keep their spans, unless that would leave some node with far more than its part of the work, and
// that excess is above the cost of a move. Then they share new spans, which get nodes by their work.
Spans plan_spans(Spans spans, const std::map<std::uint32_t, double>& work, std::size_t nodes,
                 double moving_cost);

}  // namespace tidewright::placement
