#include "cli/amounts.hpp"

#include <fmt/format.h>

#include <array>

namespace tidewright::cli {
namespace {

std::string scaled(double amount, double base, const std::array<const char*, 5>& units) {
  std::size_t unit = 0;
  for (; amount >= base && unit + 1 < units.size(); ++unit) amount /= base;
  return fmt::format("{:.{}f}{}", amount, unit == 0 ? 0 : 1, units[unit]);
}

}  // namespace

std::string count_text(double count) { return scaled(count, 1000, {"", "k", "M", "G", "T"}); }

std::string bytes_text(double bytes) { return scaled(bytes, 1024, {" B", " KiB", " MiB", " GiB", " TiB"}); }

std::string duration_text(double seconds) {
  if (seconds < 60) return fmt::format("{:.1f} s", seconds);
  const auto whole = static_cast<long>(std::min(seconds, 1e9));
  if (whole < 3600) return fmt::format("{}m {:02}s", whole / 60, whole % 60);
  return fmt::format("{}h {:02}m", whole / 3600, whole / 60 % 60);
}

}  // namespace tidewright::cli
