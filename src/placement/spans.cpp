#include "placement/spans.hpp"

#include <algorithm>

namespace tidewright::placement {
namespace {

constexpr double excess_max = 1.5;
constexpr double span_min = 1e-6;  // of the nodes
constexpr double rounding = 1e-9;

// How many members' worth of tiles each node of the span has.
double crowding_of(job::NodeSpan span, const Spans& spans) {
  double members = 0;
  for (const auto& [member, other] : spans)
    members += std::max(std::min(span.to, other.to) - std::max(span.from, other.from), 0.0) / other.size();
  return members / span.size();
}

double most_on_a_node(const Spans& spans, const std::map<std::uint32_t, double>& work, std::size_t nodes) {
  std::vector<double> by_node(nodes);
  for (const auto& [member, its_work] : work) {
    const job::NodeSpan span = spans.at(member);
    for (auto node = static_cast<std::size_t>(span.from); node < nodes && double(node) < span.to; ++node) {
      const auto at = static_cast<double>(node);
      by_node[node] += its_work * (std::min(span.to, at + 1) - std::max(span.from, at)) / span.size();
    }
  }
  return std::ranges::max(by_node);
}

}  // namespace

job::NodeSpan first_span(const job::FirstSpans& first, std::uint32_t member, const Spans& others) {
  job::NodeSpan best = first.span_of(member);
  if (member < first.places()) return best;
  double least = crowding_of(best, others);
  for (std::uint32_t turn = 1; turn < first.places() && least > rounding; ++turn) {
    const job::NodeSpan span = first.span_of(member + turn);
    if (const double crowding = crowding_of(span, others); crowding < least - rounding)
      best = span, least = crowding;
  }
  return best;
}

Spans plan_spans(Spans spans, const std::map<std::uint32_t, double>& work, std::size_t nodes,
                 double moving_cost) {
  double all = 0;
  for (const auto& [member, its_work] : work) all += its_work;
  const auto count = static_cast<double>(nodes);
  if (most_on_a_node(spans, work, nodes) <= std::max(excess_max * all / count, all / count + moving_cost))
    return spans;

  const job::FirstSpans first(work.size(), nodes);
  const double least = span_min * all, whole = all + least * static_cast<double>(work.size());
  std::vector<std::uint32_t> sharing;
  double from = 0, to = 0;
  for (std::uint32_t place = 0; const auto& [member, its_work] : work) {
    sharing.push_back(member);
    to += count * (its_work + least) / whole;
    const bool is_last = ++place == work.size();
    if (!is_last && first.span_of(place) == first.span_of(place - 1)) continue;
    for (const std::uint32_t one : std::exchange(sharing, {}))
      spans[one] = {from, is_last ? count : std::min(to, count)};
    from = to;
  }
  return spans;
}

}  // namespace tidewright::placement
