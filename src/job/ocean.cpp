#include "job/ocean.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace tidewright::job {
namespace {

// Which of the words the key has, if it is there.
std::optional<std::size_t> choice_in(const Section& field, const char* key,
                                     const std::vector<std::string>& words) {
  if (!field.has(key)) return std::nullopt;
  const auto found = std::ranges::find(words, field.text(key, "\"" + words.back() + "\""));
  if (found == words.end()) field.refuse(key, fmt::format("must be \"{}\"", fmt::join(words, "\" or \"")));
  return found - words.begin();
}

}  // namespace

void read_ocean_keys(const Section& field, dataset::Request& request) {
  if (const auto land = choice_in(field, "land", {"end", "still"})) request.land_is_still = *land == 1;
  if (const auto way = choice_in(field, "wind_along", {"east and north", "grid"}))
    request.along_grid = *way == 1;
  if (const auto way = choice_in(field, "w_positive", {"down", "up"})) request.w_is_upward = *way == 1;
  if (request.w_is_upward && request.wind.size() < 3)
    field.refuse("w_positive", "field.wind has no vertical component; name one there, or remove this key");
  if (const auto model = choice_in(field, "staggering", {"none", "nemo", "roms", "mitgcm"}))
    request.staggering = static_cast<dataset::Staggering>(*model);
  if (field.has("mesh")) request.mesh = field.text("mesh", "\"coordinates.nc\"");
  if (field.has("coordinates")) {
    request.coordinates = field.texts("coordinates", R"(["lon", "lat"])");
    if (request.coordinates.size() != 2 || request.coordinates[0] == request.coordinates[1])
      field.refuse("coordinates", R"(must name two arrays, such as ["lon", "lat"])");
  }
  if (field.has("projection")) {
    const std::string text = field.text("projection", "\"ignore\"");
    // It has files traced on their axes as they are, though they hint at a map or a mesh. Off, since where
    // the hint is true the trajectories would be wrong. Turn it on if the axes are known to be true. No gain
    // was measured. See journal/bugs/bug-ocean-07-nominal-axes-of-mom.md.
    request.ignore_projection = text == "ignore";
    if (!request.ignore_projection) request.projection = text;
    if (!request.ignore_projection && text.find("proj=") == text.npos && text.find('[') == text.npos)
      field.refuse("projection", R"(must be "ignore", WKT, or a PROJ string such as "+proj=utm +zone=32")");
  }
  if (field.has("projection") && (field.has("mesh") || field.has("coordinates")))
    field.refuse("projection",
                 "field.mesh or field.coordinates says where the points are; remove one or the other");
  request.steady = field.flag("steady");
}

}  // namespace tidewright::job
