#include "store/watched_disk.hpp"

#include "store/log.hpp"
#include "store/paper_files.hpp"

namespace tidewright::store {
namespace {

constexpr std::chrono::seconds between_trials{1};

// Two, since one bad sector is no dead disk.
std::vector<std::string> files_to_try(const Log::Listing& listing) {
  std::vector<std::string> names(2);
  for (const platform::Disk::File& file : listing) {
    if (file.size == 0) continue;
    if (job_named_by(file.name) || deed_named_by(file.name)) names[0] = file.name;
    if (format_named_by(file.name)) names[1] = file.name;
  }
  std::erase(names, "");
  return names;
}

}  // namespace

std::string WatchedDisk::fault() const {
  if (has_hung_) return "its disk has not answered for a minute";
  return death_.empty() ? "" : "its disk is failing: " + death_;
}

void WatchedDisk::begin_trial() {
  if (trial_->is_set() || std::exchange(on_trial_, true)) return;
  list([this](const Result<std::vector<File>>& listed) {
    listed ? try_reading(files_to_try(*listed)) : end_trial(tl::unexpected(listed.error()));
  });
}

void WatchedDisk::try_reading(std::vector<std::string> names) {
  if (names.empty()) return end_trial({});
  const std::string name = std::move(names.back());
  names.pop_back();
  uncache(name, 0, 1);
  read(name, 0, 1, [this, names](const Result<Bytes>& bytes) {
    if (bytes) return end_trial({});
    names.empty() ? end_trial(tl::unexpected(bytes.error())) : try_reading(names);
  });
}

void WatchedDisk::end_trial(const Result<>& outcome) {
  on_trial_ = false;
  const bool was_dead = is_dead();
  if (outcome) {
    failing_since_.reset();
    death_.clear();
  } else {
    if (failing_since_ && clock_.now() - *failing_since_ >= between_trials) death_ = outcome.error().message;
    trial_->set(between_trials);
  }
  if (is_dead() != was_dead) changed_();
}

}  // namespace tidewright::store
