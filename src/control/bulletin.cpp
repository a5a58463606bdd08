#include "control/bulletin.hpp"

namespace tidewright::control {

bool may_have_id(std::string_view address, NodeId node, const membership::View& view, NodeId self) {
  return node >= view.members.size() || view.members[node].address == address ||
         (node != self && view.members[node].service == membership::Service::forgotten);
}

News News::since(std::uint64_t later_base) const {
  News news{later_base, version, view_version, coordinator, nodes, {}, {}, more};
  if (seats && seats->changed_in > later_base) news.seats = seats;
  if (later_base < view_version) {
    for (const auto& entry : members) {
      if (entry.second.changed_in > later_base) news.members.insert(news.members.end(), entry);
    }
  }
  if (later_base < version) {
    for (const auto& entry : jobs) {
      if (entry.second.changed_in > later_base) news.jobs.insert(news.jobs.end(), entry);
    }
  }
  return news;
}

Editor::Editor(Epoch epoch, NodeId coordinator) {
  all_.version = first_version_of(epoch);
  all_.coordinator = view_.coordinator = coordinator;
}

void Editor::post(NodeId node, membership::Member member) {
  TW_CHECK(node <= view_.members.size());
  const bool is_new = node == view_.members.size();
  if (is_new) view_.members.emplace_back();
  const membership::Member& before = view_.members[node];
  member.absences = std::max(member.absences, before.absences) +
                    (view_.alive(node) && member.standing == membership::Standing::absent ? 1 : 0);
  all_.view_version = view_.version = ++all_.version;
  all_.nodes = static_cast<NodeId>(view_.members.size());
  all_.members[node] = {all_.version, member};
  view_.members[node] = std::move(member);
}

void Editor::post(Seats seats) {
  all_.view_version = view_.version = ++all_.version;
  all_.seats = {all_.version, seats};
  view_.seats = std::move(seats);
}

void Editor::post(const JobStatus& status) {
  jobs_.erase(std::exchange(changed_in_[status.id], ++all_.version));
  (jobs_[all_.version] = status).printed.clear();
}

bool Editor::has_posted(JobId job, JobState state, const std::string& reason) const {
  const auto version = changed_in_.find(job);
  if (version == changed_in_.end()) return false;
  const JobStatus& posted = jobs_.at(version->second);
  return posted.state == state && posted.reason == reason;
}

std::uint64_t Editor::page_end(std::uint64_t base) const {
  constexpr std::size_t page_bytes = MiB;
  std::size_t bytes = 0;
  for (auto job = jobs_.upper_bound(base); job != jobs_.end(); ++job) {
    if ((bytes += job->second.bytes()) > page_bytes) return job->first;
  }
  return all_.version;
}

News Editor::since(std::uint64_t base) const {
  News news = all_.since(base);
  news.version = page_end(base);
  news.more = news.version < all_.version;
  for (auto job = jobs_.upper_bound(base); job != jobs_.end() && job->first <= news.version; ++job)
    news.jobs[job->second.id] = {job->first, job->second};
  return news;
}

bool Bulletin::contradicts(const News& news, NodeId self) const {
  if (news.view_version <= view_->version) return false;
  return news.nodes < view_->members.size() || std::ranges::any_of(news.members, [&](const auto& entry) {
           return !may_have_id(entry.second.value.address, entry.first, *view_, self);
         });
}

void Bulletin::apply(const News& news) {
  const bool follows = epoch_of(news.base) == epoch_of(version_) && news.base <= version_;
  if (news.version <= version_ || (news.base != 0 && !follows)) return;

  if (news.view_version > view_->version) {
    auto view = std::make_shared<membership::View>(*view_);
    // Ids never become fewer, and each new one comes with its entry.
    if (news.nodes < view->members.size() || news.nodes > view->members.size() + news.members.size()) return;
    if (news.coordinator >= news.nodes) return;
    view->version = news.view_version;
    view->coordinator = news.coordinator;
    view->members.resize(news.nodes);
    for (const auto& [node, entry] : news.members) {
      if (node >= news.nodes) return;
      view->members[node] = entry.value;
    }
    if (news.seats) view->seats = news.seats->value;
    view_ = std::move(view);
  }
  if (epoch_of(news.version) != epoch_of(version_)) {
    deleted_.clear();
    whole_ = false;
  }
  for (const auto& [job, entry] : news.jobs) {
    jobs_[job] = entry.value;
    if (entry.value.state == JobState::deleted)
      deleted_.insert(job);
    else
      deleted_.erase(job);
  }
  whole_ |= !news.more;
  version_ = news.version;
}

void Bulletin::refresh(const JobStatus& status) {
  if (const auto known = jobs_.find(status.id); known != jobs_.end()) known->second = status;
}

const JobStatus* Bulletin::restored_from(JobId former) const {
  if (!whole_) return nullptr;  // a tombstone for `former` may be yet to come
  const JobStatus* found = nullptr;
  for (const auto& [id, job] : jobs_) {
    if (!job.digest || std::ranges::count(job.former_ids, former) == 0) continue;
    if (found != nullptr && !found->is_copy_of(job)) return nullptr;
    found = &job;
  }
  return found;
}

Tombstone Bulletin::tombstone(JobId job) const { return jobs_.at(job).tombstone.value_or(Tombstone()); }

bool Bulletin::is_deleted(JobId job) const {
  const auto known = jobs_.find(job);
  return known != jobs_.end() && known->second.state == JobState::deleted;
}

}  // namespace tidewright::control
