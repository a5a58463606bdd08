#include "control/status.hpp"

#include <fmt/format.h>

#include <charconv>

#include "platform/url.hpp"

namespace tidewright::control {

std::string_view name_of(JobState state) {
  switch (state) {
    case JobState::queued: return "queued";
    case JobState::running: return "running";
    case JobState::paused: return "paused";
    case JobState::done: return "done";
    case JobState::repairing: return "repairing";
    case JobState::failed: return "failed";
    case JobState::cancelled: return "cancelled";
    case JobState::deleted: return "deleted";
  }
  return "unknown";
}

std::size_t character_at(std::string_view text, std::size_t at) {
  if (at >= text.size()) return text.size();
  for (int back = 0; back < 3 && at > 0 && (static_cast<unsigned char>(text[at]) & 0xc0) == 0x80; ++back)
    --at;
  return at;
}

std::string abridged(std::string text) {
  text = platform::without_secrets(std::move(text));
  if (text.size() <= reason_bytes_max) return text;
  constexpr std::size_t kept = reason_bytes_max / 2 - 8;
  return text.substr(0, character_at(text, kept)) + " [...] " +
         text.substr(character_at(text, text.size() - kept));
}

std::string job_id_text(JobId id) { return fmt::format("{:016x}", id); }

std::optional<JobId> parse_job_id(std::string_view text) {
  JobId id = 0;
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, id, 16);
  if (error != std::errc{} || stop != end) return std::nullopt;
  return id;
}

void Locations::cut_to_page(std::size_t copies_max) {
  if (copies.size() <= copies_max) return;
  std::ranges::stable_sort(copies, {}, &Copy::shard);
  const std::uint32_t end = std::max(copies[copies_max].shard, copies.front().shard + 1);
  if (std::erase_if(copies, [&](const Copy& copy) { return copy.shard >= end; }) > 0) more_from = end;
}

}  // namespace tidewright::control
