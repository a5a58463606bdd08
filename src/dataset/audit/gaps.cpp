#include "dataset/audit/gaps.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "field/calendar.hpp"

namespace tidewright::dataset {
namespace {

using field::SlabKey;

constexpr std::size_t known_max = 1 << 14, search_bytes_max = 16 * MiB;

// The Python client sets this to what its Dataset's store reads where nothing was written.
constexpr char unwritten_attribute[] = "tidewright_unwritten";

SlabKey component_of(SlabKey key) { return {key.member, key.snapshot, key.variable}; }

bool is_through_faces(const field::Description& field) {
  return field.mesh && field.mesh->winds == field::Mesh::Winds::through_faces;
}

bool has_neighbours_along(int axis, const field::Slab& slab) {
  const std::span<const float> values(slab.values.get(), slab.bytes / sizeof(float));
  const std::size_t stride = std::abs(slab.strides[axis]), size = slab.box.size[axis];
  if (size == 1) return true;  // for all that it shows
  for (std::size_t n = 0; n + stride < values.size(); ++n)
    if (!std::isnan(values[n]) && !std::isnan(values[n + stride]) && n / stride % size + 1 < size)
      return true;
  return false;
}

// A piece with several snapshots or members may have been written for the sake of another.
Result<bool> was_written(const field::Layout& layout, Means means, const SlabOrigin& stored) {
  const Array& array = stored.array;
  if (array.has(unwritten_attribute)) return false;
  for (const int d : {layout.dimension[3], layout.dimension[4]})
    if (d >= 0 && std::min(array.piece[d], array.dimensions[d].length) > 1) return false;
  return stored.container.is_written(means, array, stored.boxes);
}

// Each piece's slabs, in an order that begins with `likely`, and soon reaches every part of the grid.
std::vector<std::vector<std::uint32_t>> search_order(const field::Description& field, SlabKey component,
                                                     std::uint32_t likely) {
  const std::uint64_t count = field::Slabs(field, component).count();
  auto stride = static_cast<std::uint64_t>(0.618 * static_cast<double>(count));
  while (std::gcd(stride, count) != 1) ++stride;
  std::vector<std::vector<std::uint32_t>> pieces{{static_cast<std::uint32_t>(likely % count)}};
  std::map<std::uint32_t, std::size_t> places;  // by a piece's first slab
  for (std::uint64_t n = 1; n < count; ++n) {
    component.slab = static_cast<std::uint32_t>((likely + n * stride) % count);
    const auto [place, is_new] =
        places.try_emplace(field::Slabs(field, component).leader().slab, pieces.size());
    if (is_new) pieces.emplace_back();
    pieces[place->second].push_back(component.slab);
  }
  return pieces;
}

}  // namespace

Result<Content> content_of(const field::Description& field, SlabKey key, const field::Slab& slab, Means means,
                           const SlabOrigin& stored) {
  if (key.variable >= field.wind_components) return Content::values;
  const std::span<const float> values(slab.values.get(), slab.bytes / sizeof(float));
  const auto first = std::ranges::find_if_not(values, [](float value) { return std::isnan(value); });
  if (first == values.end()) return stored.packing.is_zero_missing() ? Content::blank : Content::missing;

  const std::vector<double> said = stored.array.numbers(unwritten_attribute);
  if (const std::optional<double> fill = said.empty() ? stored.container.fill_of(stored.array) : said[0]) {
    const double blank = stored.packing.unpack(*fill);
    const auto is_blank = [&](float value) {
      return std::isnan(value) || std::abs(value - blank) <= 1e-6 * std::abs(blank);
    };
    if (std::all_of(first, values.end(), is_blank)) {
      const Result<bool> is_written = was_written(field::Slabs(field, key).layout(), means, stored);
      TW_TRY(is_written);
      if (!*is_written) return Content::blank;
    }
  }
  const bool is_narrow =
      key.variable < 2 && is_through_faces(field) && !has_neighbours_along(key.variable == 0 ? 1 : 0, slab);
  return is_narrow ? Content::narrow : Content::values;
}

Result<std::vector<std::string>> Gaps::judge(std::span<const SlabKey> keys, std::span<const Content> contents,
                                             const Read& read) {
  std::set<SlabKey> missing, empty;
  for (std::size_t k = 0; k < keys.size(); ++k) {
    if (keys[k].variable >= field_.wind_components) continue;
    note(keys[k], {contents[k]});
    // Elsewhere one lost component passes for nothing else: particles end as `missing_data`.
    if (contents[k] == Content::missing && field_.variables[keys[k].variable].fill == field::Fill::still)
      missing.insert(component_of(keys[k]));
    // A calm stills the vertical wind too.
    if (contents[k] <= Content::blank && (keys[k].variable < 2 || field_.calm))
      empty.insert(component_of(keys[k]));
  }
  const Result<Components> lost = find_lost({missing.begin(), missing.end()}, read);
  TW_TRY(lost);
  const Result<Components> windless = find_windless({empty.begin(), empty.end()}, read);
  TW_TRY(windless);

  std::vector<std::string> verdicts(keys.size());
  for (std::size_t k = 0; k < keys.size(); ++k) {
    const SlabKey component = component_of(keys[k]);
    const bool is_windless = std::ranges::count(*windless, component) > 0;
    if (contents[k] <= Content::blank && (is_windless || std::ranges::count(*lost, component) > 0))
      verdicts[k] = explain(component, !is_windless);
  }
  return verdicts;
}

// Those that are wholly missing, unless the other component shows that all their faces are closed.
Result<Gaps::Components> Gaps::find_lost(Components components, const Read& read) {
  TW_TRY(keep_below(Content::blank, components, read));
  for (std::uint32_t variable = 0; variable < 2 && is_through_faces(field_); ++variable) {
    Components channels = components;
    std::erase_if(channels, [&](SlabKey each) { return each.variable != variable; });
    TW_TRY(keep_if_below(Content::values, 1 - variable, channels, read));
    Components unproven = channels;
    TW_TRY(keep_if_below(Content::narrow, 1 - variable, unproven, read));
    std::erase_if(components, [&](SlabKey each) {
      return std::ranges::count(channels, each) > std::ranges::count(unproven, each);
    });
  }
  return components;
}

// Those in whose snapshot neither horizontal component has a value.
Result<Gaps::Components> Gaps::find_windless(Components components, const Read& read) {
  const std::uint32_t likely = likely_variable_;
  for (const std::uint32_t variable : {likely, 1 - likely})
    TW_TRY(keep_if_below(Content::narrow, variable, components, read));
  return components;
}

Result<> Gaps::keep_if_below(Content enough, std::uint32_t variable, Components& components,
                             const Read& read) {
  const auto other = [&](SlabKey each) { return SlabKey{each.member, each.snapshot, variable}; };
  std::set<SlabKey> distinct;
  for (const SlabKey each : components) distinct.insert(other(each));
  Components others(distinct.begin(), distinct.end());
  TW_TRY(keep_below(enough, others, read));
  std::erase_if(components, [&](SlabKey each) { return std::ranges::count(others, other(each)) == 0; });
  return {};
}

// Components that are cut alike are searched together, so that a piece with many snapshots is decoded once.
Result<> Gaps::keep_below(Content enough, Components& components, const Read& read) {
  std::map<std::array<std::uint32_t, 2>, std::map<SlabKey, Content>> by_cut;
  std::set<SlabKey> below;
  for (const SlabKey each : components) {
    const Known its = known(each);
    if (its.content >= enough) continue;
    if (its.is_exact)
      below.insert(each);
    else
      by_cut[{each.variable, field::Slabs(field_, each).stretch().layout}][each] = its.content;
  }
  for (auto& [cut, pending] : by_cut) {
    const std::uint32_t likely = likely_slabs_[cut[0]];
    Result<> damage;  // of a piece that the job may not need. It matters only if nothing else is found
    std::vector<SlabKey> keys;
    std::size_t bytes = 0;
    const auto read_keys = [&]() -> Result<> {
      const Result<std::vector<Content>> contents = read(keys);
      if (!contents && contents.error().kind == Error::Kind::unavailable)
        return tl::unexpected(contents.error());
      if (!contents) damage = tl::unexpected(contents.error());
      for (std::size_t k = 0; contents && k < keys.size(); ++k) {
        note(keys[k], {(*contents)[k]});
        Content& most = pending.at(component_of(keys[k]));
        most = std::max(most, (*contents)[k]);
      }
      keys.clear(), bytes = 0;
      return {};
    };
    for (const std::vector<std::uint32_t>& piece : search_order(field_, pending.begin()->first, likely)) {
      for (const auto& [component, content] : pending)
        for (std::size_t s = 0; s < piece.size() && content < enough; ++s) {
          keys.push_back({component.member, component.snapshot, component.variable, piece[s]});
          bytes += field::Slabs(field_, keys.back()).bytes();
          if (bytes >= search_bytes_max) TW_TRY(read_keys());
        }
      TW_TRY(read_keys());
      std::erase_if(pending, [&](const auto& each) { return each.second >= enough; });
      if (pending.empty()) break;
    }
    if (!pending.empty()) TW_TRY(damage);
    for (const auto& [component, content] : pending) {
      note(component, {content, true});
      below.insert(component);
    }
  }
  components.assign(below.begin(), below.end());
  return {};
}

void Gaps::note(SlabKey key, Known found) {
  const std::scoped_lock lock(mutex_);
  if (known_.size() >= known_max) known_.clear();
  Known& known = known_[component_of(key)];
  known = {std::max(known.content, found.content), known.is_exact || found.is_exact};
  if (found.is_exact || found.content == Content::missing) return;
  if (found.content == known.content) likely_slabs_[key.variable] = key.slab;
  if (found.content > Content::blank && key.variable < 2) likely_variable_ = key.variable;
}

Gaps::Known Gaps::known(SlabKey component) const {
  const std::scoped_lock lock(mutex_);
  const auto found = known_.find(component);
  return found == known_.end() ? Known() : found->second;
}

std::string Gaps::explain(SlabKey component, bool is_alone) const {
  const field::Calendar calendar = field::calendar_named(field_.calendar).value_or(field::Calendar::standard);
  const std::string partner = field_.variables[component.variable == 0 ? 1 : 0].name;
  return fmt::format(
      "its snapshot at {}{} is a gap: {}; fetch or write it again, or keep [time] start and the run's end "
      "clear "
      "of it{}, or if that is a true calm, set [field] calm = true",
      to_string(date_at(field_.times[component.snapshot], calendar)),
      field_.members > 1 ? fmt::format(" in member {}", component.member) : "",
      is_alone ? "every value is missing"
               : fmt::format("every value of it and of \"{}\" is missing, or only its store's fill value",
                             partner),
      component.variable == 2 ? ", or leave it out of [field] wind" : "");
}

}  // namespace tidewright::dataset
