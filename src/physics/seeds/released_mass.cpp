#include "physics/seeds/released_mass.hpp"

#include <fmt/format.h>

#include <regex>

#include "job/unit_spellings.hpp"
#include "physics/program/conversation.hpp"

namespace tidewright::physics {
namespace {

// How many of these make a kilogram. They may name their substance, as "kg CO2" and "gC" do.
std::optional<double> per_kilogram(const std::string& units) {
  static const std::map<std::string, double> masses = {
      {"kg", 1},        {"Kg", 1},        {"KG", 1},          {"kgs", 1},           {"kilogram", 1},
      {"g", 1e3},       {"gram", 1e3},    {"mg", 1e6},        {"milligram", 1e6},   {"ug", 1e9},
      {"\u00b5g", 1e9}, {"\u03bcg", 1e9}, {"microgram", 1e9}, {"ng", 1e12},         {"nanogram", 1e12},
      {"pg", 1e15},     {"t", 1e-3},      {"tonne", 1e-3},    {"metric_ton", 1e-3}, {"Mg", 1e-3},
      {"kt", 1e-6},     {"Gg", 1e-6},     {"Mt", 1e-9},       {"Tg", 1e-9},         {"Gt", 1e-12},
      {"Pg", 1e-12}};
  static const std::regex substance(R"(s?( of [a-z]+|( of)?[ _-]?\(?[A-Z][A-Za-z0-9.]*\)?)?)");
  constexpr std::size_t letters_max = 100;
  if (const std::optional<double> ratio = job::ratio_of_units("kg", units)) return ratio;
  for (const auto& [symbol, ratio] : masses) {
    if (units.size() <= letters_max && units.starts_with(symbol) &&
        std::regex_match(units.substr(symbol.size()), substance))
      return ratio;
  }
  return std::nullopt;
}

bool is_same(double mass, double given) { return std::abs(mass / given - 1) < 1e-6; }

// A seed may also scale the mass a little, so what counts is which reading the record is nearer to.
bool is_converted(double given, double recorded, std::optional<double> ratio) {
  const double change = std::log(recorded / given);
  return ratio ? std::abs(change - std::log(*ratio)) < std::abs(change) : std::abs(change) > 1e-6;
}

// The numbers in the State that follow the release. If the physics shows a mass of its
// own, it may keep the release's for another purpose, though not in the keyword `mass`.
std::vector<double> masses_kept(const job::Physics& physics, const Findings& found, const Findings& heavier,
                                double given, bool shows_a_mass) {
  const std::size_t end = std::min(found.state.size(), heavier.state.size());
  if (const auto keyword = std::ranges::find(physics.keywords, "mass"); keyword != physics.keywords.end()) {
    const std::size_t at = sizeof(double) * (physics.converses ? program::Conversation::mass_word
                                                               : keyword - physics.keywords.begin());
    if (at + sizeof(double) > end) return {};
    const auto mass = load<double>(&found.state[at]);
    return std::islessgreater(load<double>(&heavier.state[at]), mass) ? std::vector{mass}
                                                                      : std::vector<double>();
  }
  if (shows_a_mass) return {};
  std::vector<double> masses;
  const auto gather = [&]<class Real>(Real) {
    for (std::size_t at = 0; at + sizeof(Real) <= end; at += sizeof(Real)) {
      const auto mass = load<Real>(&found.state[at]);
      if (std::isnormal(mass) && load<Real>(&heavier.state[at]) == 2 * mass) masses.push_back(mass);
    }
  };
  gather(0.0);
  gather(0.0F);
  // A number without a name may be a rate or a share, in any units, unless it is the release's very own.
  const auto is_as_given = [&](double mass) { return is_same(mass, given); };
  return std::ranges::all_of(masses, is_as_given) ? masses : std::vector<double>();
}

// Whether the greatest mass that later steps record is the release's very number, or is read from where the
// seed has put that.
bool shows_the_kilograms(const Findings& first, const Findings& peak, double recorded, double given) {
  const auto is_read_as = [&]<class Real>(Real) {
    for (std::size_t at = 0; at + sizeof(Real) <= std::min(first.state.size(), peak.state.size());
         at += sizeof(Real)) {
      if (is_same(load<Real>(&first.state[at]), given) && is_same(load<Real>(&peak.state[at]), recorded))
        return true;
    }
    return false;
  };
  return is_same(recorded, given) || is_read_as(0.0) || is_read_as(0.0F);
}

}  // namespace

Result<> check_released_mass(const job::Job& job, const ProbeFirst& probe, const ProbeFirst& probe_peak) {
  const job::Physics& physics = job.physics;
  const job::Seeding& seeding = job.seeding;
  const auto column = std::ranges::find(physics.columns, "mass", &job::Column::name);
  const auto declared = physics.keyword_units.find("mass");
  const std::string recorded_units = column == physics.columns.end() ? "" : column->units,
                    units = declared == physics.keyword_units.end() ? recorded_units : declared->second;
  const std::optional<double> ratio = per_kilogram(units);
  if (seeding.releases.empty() || units.empty() || units == "1" || ratio == 1) return {};

  job::Submission trial{.job = job};
  const Result<Findings> found = probe(trial);
  TW_TRY(found);
  if (found->record.size() != job.record_bytes() || found->values_taken.size() != seeding.columns.size())
    return failure("the physics' first records differ in their columns");
  if (std::ranges::count(physics.keywords, "mass") == 0 &&
      found->values_taken[std::ranges::find(seeding.columns, "mass") - seeding.columns.begin()] == 0)
    return {};
  const double given = seeding.releases[0].mass / static_cast<double>(seeding.releases[0].count);
  if (column != physics.columns.end()) {
    std::size_t offset = 0;
    for (auto before = physics.columns.begin(); before != column; ++before) offset += before->bytes();
    const double recorded = column->number_at(&found->record[offset]);
    trial.job.seeding.releases[0].mass *= 2;
    const Result<Findings> heavier = probe(trial);
    const bool follows = !heavier || heavier->record.size() != job.record_bytes() ||
                         std::islessgreater(column->number_at(&heavier->record[offset]), recorded);
    if (follows &&
        is_converted(given, recorded, recorded_units.empty() ? ratio : per_kilogram(recorded_units)))
      return {};
    // A record that does not follow the release is of the physics' own mass, or is switched on later.
    if (!follows) {
      const std::vector<double> kept = masses_kept(physics, *found, *heavier, given, recorded > 0);
      const auto shows_them_later = [&](const Findings& first, double times) {
        trial.job.seeding.releases[0].mass = times * seeding.releases[0].mass;
        const Result<Findings> peak = probe_peak(trial);
        if (!peak || peak->record.size() != job.record_bytes()) return false;
        const double most = column->number_at(&peak->record[offset]);
        return !is_converted(times * given, most, ratio) &&
               shows_the_kilograms(first, *peak, most, times * given);
      };
      if (kept.empty()
              ? recorded != 0 || !shows_them_later(*found, 1) || !shows_them_later(*heavier, 2)
              : std::ranges::any_of(kept, [&](double mass) { return is_converted(given, mass, ratio); }))
        return {};
    }
  }
  return bad_input(fmt::format(
      R"(release.mass: it is in "kg", but the physics takes it up in "{}"; give the physics' mass )"
      R"(the units "kg", or convert it in the physics' seed and record it)",
      units));
}

}  // namespace tidewright::physics
