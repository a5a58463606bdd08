#include "platform/real/objects/tries.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <thread>
#include <utility>

#include "platform/pulse.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;

constexpr int failures_max = 8, timeouts_max = 3, doublings_max = 8;
constexpr auto first_rest = 20ms;
constexpr std::chrono::seconds rest_max = 10min;  // whatever a server asks for

// So that many clients do not all come back at once.
std::chrono::milliseconds up_to(std::chrono::milliseconds most) {
  return std::chrono::milliseconds(std::random_device()() % (most.count() + 1));
}

}  // namespace

std::string server_of(const std::string& url) { return url.substr(0, url.find('/', url.find("//") + 2)); }

void Throttles::note(const std::string& url, std::chrono::seconds rest) {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  std::erase_if(spells_, [&](const auto& each) {
    return now > std::max(each.second.last_seen, each.second.rest_ends) + 30s;
  });
  Spell& spell = spells_.try_emplace(server_of(url), Spell{now, now, now}).first->second;
  spell.last_seen = now;
  spell.rest_ends = std::max(spell.rest_ends, now + std::clamp(rest, 0s, rest_max));
}

void Throttles::note_served(const std::string& url) {
  const std::lock_guard lock(mutex_);
  if (const auto found = spells_.find(server_of(url)); found != spells_.end())
    found->second.began = Clock::now();
}

std::optional<Throttles::Spell> Throttles::spell_of(const std::string& url) const {
  const std::lock_guard lock(mutex_);
  const auto found = spells_.find(server_of(url));
  return found == spells_.end() ? std::nullopt : std::optional(found->second);
}

// A call that follows one which has given up does not wait as long again.
Tries::Clock::time_point Tries::end_of_patience() const {
  const std::optional<Throttles::Spell> spell = throttles_.spell_of(path_);
  return std::min(progressed_at_, spell ? spell->began : progressed_at_) + throttles_.patience();
}

bool Tries::wait_for_turn() {
  const std::optional<Throttles::Spell> spell = throttles_.spell_of(path_);
  if (!spell || spell->rest_ends <= Clock::now()) return true;
  if (spell->rest_ends > end_of_patience()) {
    note(fmt::format("the server is throttling requests, and asks for a rest of {} s",
                     std::chrono::ceil<std::chrono::seconds>(spell->rest_ends - spell->last_seen).count()),
         false);
    return false;
  }
  std::this_thread::sleep_until(spell->rest_ends + up_to(250ms));
  return true;
}

void Tries::note(std::string reason, bool may_pass, bool timed_out) {
  reason_ = std::move(reason);
  may_pass_ = may_pass;
  is_throttled_ = false;
  // A transfer that was given up for its slowness has still brought something.
  const bool has_progressed = std::exchange(has_progressed_, false);
  if (has_progressed) progressed_at_ = Clock::now();
  timeouts_ += timed_out && !has_progressed ? 1 : 0;
}

void Tries::note_throttled(std::string reason, std::chrono::seconds rest) {
  note(std::move(reason), true);
  is_throttled_ = true;
  throttles_.note(path_, rest);
}

void Tries::note_progress() {
  failures_ = throttlings_ = 0;
  has_progressed_ = true;
  Pulse::beat();
}

bool Tries::rest() {
  if (is_throttled_) {
    const auto usual = first_rest * (1 << std::min(throttlings_, doublings_max));
    if (++throttlings_ >= failures_max && Clock::now() + usual > end_of_patience()) return false;
    std::this_thread::sleep_for(usual / 2 + up_to(usual));
    return true;
  }
  if (!may_pass_ || ++failures_ == failures_max || timeouts_ >= timeouts_max) return false;
  std::this_thread::sleep_for(first_rest * (1 << (failures_ - 1)));
  return true;
}

tl::unexpected<Error> Tries::error() const {
  return unavailable(fmt::format("{} cannot be read: {}", path_, reason_));
}

}  // namespace tidewright::platform
