#include "control/relay.hpp"

#include "control/cut_filter.hpp"

namespace tidewright::control {

Relay::Relay(platform::Clock& clock, Links& links, std::function<void(std::vector<Report>)> send_up,
             std::function<bool()> is_backed_up)
    : clock_(clock),
      links_(links),
      send_up_(std::move(send_up)),
      is_backed_up_(std::move(is_backed_up)),
      flush_alarm_(clock.alarm([this] { flush(); })) {}

void Relay::pass_down(const Pulse& pulse, const membership::View& view, NodeId self) {
  awaited_.clear();
  round_ = pulse.beat.round;
  const CutFilter cuts(pulse.beat);
  for (const Directive& directive : pulse.directives) {
    if (directive.node >= view.members.size()) continue;
    if (view.present(directive.node)) awaited_.insert(directive.node);
    if (directive.node == self) continue;
    Pulse part{cuts.beat_for({&directive, 1}), true, pulse.news.since(directive.base), {}, {directive}};
    for (const JobId job : directive.definitions) {
      if (const auto found = pulse.definitions.find(job); found != pulse.definitions.end()) {
        part.definitions.insert(*found);
      }
    }
    links_.send(view.members[directive.node].address, std::move(part));
  }
}

void Relay::gather(Report report, const Pace& pace) {
  const bool last_awaited = report.round == round_ && awaited_.erase(report.node) > 0 && awaited_.empty();
  const platform::Instant now = clock_.now();
  const platform::Instant due =
      report.urgent ? std::max(now, flushed_at_ + pace.gap()) : now + pace.beat() / 2;

  gap_ = pace.gap();
  auto& held = gathered_[report.node];
  if (held.first.incarnation != report.incarnation || held.first.serial < report.serial)
    held = {std::move(report), now};

  if (last_awaited) {
    flush();
  } else if (!flush_alarm_->is_set() || due < flush_at_) {
    flush_at_ = due;
    flush_alarm_->set(due - now);
  }
}

void Relay::flush() {
  flush_alarm_->cancel();
  if (is_backed_up_()) {
    flush_at_ = clock_.now() + gap_;
    return flush_alarm_->set(gap_);
  }
  flushed_at_ = clock_.now();
  std::vector<Report> reports;
  for (auto& [node, held] : gathered_) {
    Duration& waited = reports.emplace_back(std::move(held.first)).held;
    waited = std::clamp<Duration>(waited, 0s, 1h) + (flushed_at_ - held.second);
  }
  gathered_.clear();
  send_up_(std::move(reports));
}

}  // namespace tidewright::control
