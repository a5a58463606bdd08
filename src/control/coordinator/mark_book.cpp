#include "control/coordinator/mark_book.hpp"

#include "base/stored.hpp"

namespace tidewright::control {
namespace {

constexpr Duration between_writes_min = 200ms;
constexpr std::size_t puts_max = 32, erasures_max = 32;  // in one write

}  // namespace

MarkBook::MarkBook(spdlog::logger& log, Tenure& tenure, Watch& watch, std::function<void(JobId)> on_durable,
                   std::function<void()> on_loaded)
    : log_(log),
      tenure_(tenure),
      watch_(watch),
      on_durable_(std::move(on_durable)),
      on_loaded_(std::move(on_loaded)) {}

void MarkBook::load() {
  if (loaded_ || std::exchange(busy_, true)) return;
  tenure_.get(keys::marks, [this](const Result<Tenure::Entries>& entries) {
    busy_ = false;
    if (!entries) return;
    loaded_ = true;
    guard_ = 0;
    for (const platform::Registry::Entry& entry : *entries) {
      if (entry.key == keys::marks_guard) guard_ = entry.revision;
      const std::optional<JobId> id = parse_job_id(std::string_view(entry.key).substr(keys::marks.size()));
      if (!id || entry.key != keys::mark(*id)) continue;
      if (Result<HighWaterMark> mark = stored::decode<HighWaterMark>(entry.value)) {
        marks_[*id] = std::move(*mark);
      } else {
        log_.error("job {}: its high-water mark in etcd is damaged, so it is counted again",
                   job_id_text(*id));
        marks_[*id].reset();
      }
      on_durable_(*id);
    }
    on_loaded_();
  });
}

void MarkBook::inform(Supervisor& job) const {
  job.raise_mark(copies_.highest(job.id()));
  const auto found = marks_.find(job.id());
  if (found == marks_.end()) return;
  found->second ? job.note_durable(*found->second) : job.doubt_mark();
}

void MarkBook::read_guard() {
  busy_ = true;
  tenure_.get(keys::marks_guard, [this](const Result<Tenure::Entries>& entries) {
    busy_ = false;
    if (entries) guard_ = entries->empty() ? 0 : entries->front().revision;
  });
}

void MarkBook::write(const Supervisors& jobs, const JobBook& book, Nodes& nodes) {
  copies_.spread(jobs, nodes);
  if (!loaded_ || busy_ || watch_.now() < due_) return;
  if (!guard_) return read_guard();

  platform::Registry::Transaction transaction{.expect = {{keys::marks_guard, *guard_}},
                                              .put = {{keys::marks_guard, Bytes(1)}}};
  std::map<JobId, HighWaterMark> risen;
  auto each = jobs.lower_bound(next_);
  for (std::size_t seen = 0; seen < jobs.size() && risen.size() < puts_max; ++seen, ++each) {
    if (each == jobs.end()) each = jobs.begin();
    if (!each->second.has_mark_risen()) continue;
    HighWaterMark mark = each->second.mark();
    if (each->second.is_open()) {
      const auto known = marks_.find(each->first);
      const HighWaterMark before =
          known != marks_.end() ? known->second.value_or(HighWaterMark()) : HighWaterMark();
      mark.legs = std::min(mark.legs, std::max(before.legs, copies_.confirmed(each->first)));
      if (mark == before) continue;
    }
    transaction.put.emplace_back(keys::mark(each->first), stored::encode(mark));
    risen[each->first] = std::move(mark);
    next_ = each->first + 1;
  }
  std::vector<JobId> obsolete;
  for (const auto& [id, mark] : marks_) {
    const JobRecord* record = book.find(id);
    if (record == nullptr || record->dropped || obsolete.size() == erasures_max) continue;
    if (record->status.state != JobState::done && record->status.state != JobState::deleted) continue;
    obsolete.push_back(id);
    transaction.erase_prefixes.push_back(keys::mark(id));
  }
  if (risen.empty() && obsolete.empty()) return;

  // A write that fails may land all the same, and then its keys must be erased in their turn.
  for (const auto& [id, mark] : risen) marks_.try_emplace(id, HighWaterMark());
  busy_ = true;
  due_ = watch_.now() + between_writes_min;
  tenure_.commit(std::move(transaction), [this, risen, obsolete](const Result<Tenure::Revision>& revision) {
    busy_ = false;
    if (!revision) return guard_.reset();
    guard_ = *revision;
    for (const JobId id : obsolete) marks_.erase(id);
    for (const auto& [id, mark] : risen) {
      marks_[id] = mark;
      on_durable_(id);
    }
  });
}

}  // namespace tidewright::control
