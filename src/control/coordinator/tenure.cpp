#include "control/coordinator/tenure.hpp"

#include <algorithm>
#include <utility>

#include "base/wire.hpp"

namespace tidewright::control {

// A check costs etcd's members milliseconds, and one serves all who asked before it began.
constexpr Duration between_checks_min = 40ms, between_checks_max = 3s;
constexpr Duration between_roll_calls = 1s;
constexpr std::size_t one_packet_bytes = 512;  // of values, which grow on the way

Tenure::Tenure(platform::Platform platform, Watch& watch, Epoch epoch, std::uint64_t incarnation)
    : platform_(platform),
      watch_(watch),
      epoch_(epoch),
      incarnation_(incarnation),
      latest_(static_cast<Revision>(epoch)),
      answered_at_(watch.now()),
      held_at_(platform.clock.now() - 1h),
      vigil_due_(platform.clock.now()) {}

void Tenure::get(const std::string& prefix, std::function<void(const Result<Entries>&)> done) {
  platform_.registry.get(prefix, [self = std::weak_ptr(self_), done = std::move(done)](Result<Entries> got) {
    if (!self.expired()) done(got);
  });
}

void Tenure::commit(platform::Registry::Transaction transaction, std::function<void(Result<Revision>)> done) {
  const bool fence_alone = transaction.expect.empty();
  transaction.expect.emplace_back(keys::lead, static_cast<Revision>(epoch_));
  std::size_t bytes = 0;
  for (const auto& [key, value] : transaction.put) bytes += value.size();
  auto answered = [this, self = std::weak_ptr(self_), began = platform_.clock.now(), fence_alone, bytes,
                   before = latest_, done = std::move(done)](Result<Revision> revision) {
    if (self.expired()) return;
    if (revision && bytes >= overtaken_bytes_) overtaken_ = 0;
    if (!revision && bytes > one_packet_bytes && held_at_ > began)
      overtaken_bytes_ = overtaken_++ == 0 ? bytes : std::min(bytes, overtaken_bytes_);
    if (revision && *revision == 0) {
      deposed_ |= fence_alone;
      revision = unavailable("the coordinator is changing");
    } else if (revision && *revision < before) {
      deposed_ = went_back_ = true;
      revision = unavailable("the coordinator is changing");
    } else if (revision) {
      // Another registry may have been founded, whose lead has the same revision.
      if (platform_.clock.now() - check_due_ > between_checks_max) read_lead([] {});
      latest_ = std::max(latest_, *revision);
      held_at_ = std::max(held_at_, began);
      answered_at_ = watch_.now();
    }
    done(std::move(revision));
  };
  platform_.registry.commit(std::move(transaction), std::move(answered));
}

void Tenure::check(std::function<void()> done) {
  if (deposed_ || std::exchange(checking_, true)) return;
  check_alarm_ = platform_.clock.alarm([this, done = std::move(done)] { read_lead(done); });
  check_alarm_->set(std::max(check_due_ - platform_.clock.now(), Duration::zero()));
}

void Tenure::read_lead(std::function<void()> done) {
  const platform::Instant began = platform_.clock.now();
  check_due_ = began + between_checks_min;
  get(keys::lead, [this, began, done = std::move(done)](const Result<Entries>& entries) {
    checking_ = false;
    if (!entries) return;
    const auto lead = std::ranges::find(*entries, keys::lead, &platform::Registry::Entry::key);
    if (lead != entries->end() && lead->revision == static_cast<Revision>(epoch_) &&
        wire::decode<Lead>(lead->value).value_or(Lead()).incarnation == incarnation_) {
      checked_at_ = began;
    } else {
      deposed_ = true;
    }
    done();
  });
}

void Tenure::call_roll() {
  if (!roll_due_ || watch_.now() < *roll_due_) return;
  roll_due_.reset();
  platform_.registry.call_roll([this, self = std::weak_ptr(self_)](std::vector<std::string> lacking) {
    if (self.expired()) return;
    has_called_roll_ = true;
    members_lacking_ = std::move(lacking);
    roll_due_ = watch_.now() + between_roll_calls;
  });
}

void Tenure::keep_vigil(Vigil vigil) {
  const platform::Instant now = platform_.clock.now();
  if (writing_vigil_ || now < vigil_due_) return;
  writing_vigil_ = true;
  vigil_due_ = now + vigil.period * 3 / 4;
  vigil.write_time = std::ranges::max(write_times_);
  commit({.put = {{keys::vigil, wire::encode(vigil)}}},
         [this, began = watch_.now()](const Result<Revision>&) {
           writing_vigil_ = false;
           write_times_[vigils_++ % write_times_.size()] = watch_.now() - began;
         });
}

}  // namespace tidewright::control
