#include "control/bulletin.hpp"

namespace tidewright::control {

News News::since(std::uint64_t later_base) const {
  News news{later_base, version, view_version, coordinator, nodes, {}, {}};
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
  if (node == view_.members.size()) view_.members.emplace_back();
  const membership::Member& before = view_.members[node];
  member.absences = std::max(member.absences, before.absences) +
                    (view_.alive(node) && member.standing == membership::Standing::absent ? 1 : 0);
  all_.view_version = view_.version = ++all_.version;
  all_.nodes = static_cast<NodeId>(view_.members.size());
  all_.members[node] = {all_.version, member};
  view_.members[node] = std::move(member);
}

void Editor::post(const JobStatus& status) { all_.jobs[status.id] = {++all_.version, status}; }

bool Editor::has_posted(JobId job, JobState state, const std::string& reason) const {
  const auto entry = all_.jobs.find(job);
  return entry != all_.jobs.end() && entry->second.value.state == state &&
         entry->second.value.reason == reason;
}

void Bulletin::apply(const News& news) {
  const bool follows = epoch_of(news.base) == epoch_of(version_) && news.base <= version_;
  if (news.version <= version_ || (news.base != 0 && !follows)) return;

  if (news.view_version > view_->version) {
    auto view = std::make_shared<membership::View>(*view_);
    // Ids are never given up, and each new one comes with its entry.
    if (news.nodes < view->members.size() || news.nodes > view->members.size() + news.members.size()) return;
    if (news.coordinator >= news.nodes) return;
    view->version = news.view_version;
    view->coordinator = news.coordinator;
    view->members.resize(news.nodes);
    for (const auto& [node, entry] : news.members) {
      if (node >= news.nodes) return;
      view->members[node] = entry.value;
    }
    view_ = std::move(view);
  }
  for (const auto& [job, entry] : news.jobs) jobs_[job] = entry.value;
  version_ = news.version;
}

void Bulletin::refresh(const JobStatus& status) {
  if (const auto known = jobs_.find(status.id); known != jobs_.end()) known->second = status;
}

bool Bulletin::is_deleted(JobId job) const {
  const auto known = jobs_.find(job);
  return known != jobs_.end() && known->second.state == JobState::deleted;
}

}  // namespace tidewright::control
