#include "cli/progress.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/amounts.hpp"
#include "cli/status_formats.hpp"

namespace tidewright::cli {

using control::JobState;
using namespace std::chrono_literals;

Progress::Progress() : terminal_(isatty(STDERR_FILENO) != 0) {}

Progress::~Progress() {
  if (line_open_) std::fputc('\n', stderr);
}

std::string Progress::describe(const control::JobStatus& status) {
  constexpr std::size_t bar_width = 24;
  // The last steps are taken before the last results are stored.
  const double share = std::clamp(status.share_stepped_or_done(), 0.0, status.share_done < 1 ? 0.99 : 1.0);
  const auto filled = static_cast<std::size_t>(share * bar_width);
  std::string line = fmt::format("[{:<{}}] {:3}%  {}", std::string(filled, '#'), bar_width,
                                 static_cast<int>(100 * share), control::name_of(status.state));
  if (status.state == JobState::done) {
    return line + fmt::format(": {} steps in {}", count_text(static_cast<double>(status.steps)),
                              duration_text(status.elapsed_s));
  }

  // Rates are over the last few seconds. A new coordinator's counts may start lower.
  const Sample latest{Clock::now(), status.counts.steps};
  if (status.state != JobState::running || (!recent_.empty() && latest.steps < recent_.back().steps))
    recent_.clear();
  recent_.push_back(latest);
  while (recent_.size() > 2 && latest.at - recent_[1].at > 10s) recent_.pop_front();
  const Sample& earliest = recent_.front();
  const double seconds = platform::seconds(latest.at - earliest.at);
  if (seconds >= 0.3)
    line +=
        fmt::format("  {} steps/s", count_text(static_cast<double>(latest.steps - earliest.steps) / seconds));
  if (status.share_stepped) line += fmt::format("  {}% stored", static_cast<int>(100 * status.share_done));
  if (status.seconds_left) line += fmt::format("  {} left", duration_text(*status.seconds_left));
  return line;
}

void Progress::show(const Result<control::JobStatus>& status) {
  const std::string why = status ? status->reason : status.error().message;
  const std::string gist = status ? fmt::format("{} {}", control::name_of(status->state), why) : why;
  const std::string line = status ? describe(*status) : "";
  const bool changed = gist != gist_;
  if (!changed && Clock::now() - shown_at_ < (terminal_ ? 100ms : 2000ms)) return;
  if (!status && (!changed || (gist_.empty() && Clock::now() - shown_at_ < 1s))) return;
  gist_ = gist;
  shown_at_ = Clock::now();

  std::string text = terminal_ ? "\r\033[K" : "";
  if (changed && !why.empty()) text += why + "\n";
  line_open_ = terminal_ && !line.empty();
  text += line.empty() || terminal_ ? line : line + "\n";
  std::fputs(text.c_str(), stderr);
}

void Progress::conclude(const control::JobStatus& status) {
  fmt::print(stderr, "{}trajectories ended: {}\n", std::exchange(line_open_, false) ? "\n" : "",
             endings_text(status));
  if (status.endings[job::index_of(job::Ending::missing_data)] > 0) {
    std::fputs(
        "missing_data: a step met a fill value, as under the ground or on land, and the trajectory ends "
        "there\n",
        stderr);
  }
}

Result<control::JobStatus> await_done(client::Client& client, JobId id,
                                      const std::function<bool(const std::string&)>& go_on) {
  Progress progress;
  bool gave_up = false;
  Result<control::JobStatus> status = client.wait(id, [&](const Result<control::JobStatus>& latest) {
    progress.show(latest);
    gave_up = !go_on(latest ? latest->reason : "");
    return !gave_up;
  });
  const std::string name = "job " + control::job_id_text(id);
  if (!status && gave_up) return unavailable("gave up on " + name + ": the cluster does not answer");
  TW_TRY(status);
  if (status->state == JobState::done) {
    progress.show(status);
    progress.conclude(*status);
    return status;
  }
  const std::string state = fmt::format("{}{}{}", control::name_of(status->state),
                                        status->reason.empty() ? "" : ": ", status->reason);
  if (gave_up) return unavailable(fmt::format("gave up waiting for {}, which is still {}", name, state));
  return failure(fmt::format("{} {}{}", name, status->state == JobState::cancelled ? "was " : "", state));
}

}  // namespace tidewright::cli
