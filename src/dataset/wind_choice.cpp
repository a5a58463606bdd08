#include "dataset/wind_choice.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "dataset/cf/units.hpp"
#include "dataset/cf/variable.hpp"

namespace tidewright::dataset {
namespace {

using Names = std::vector<std::string>;
using Variable = Listing::Variable;

enum class Medium { unknown, air, sea };

// Names that many producers share, and that therefore count without a producer's mark.
struct Custom {
  std::string u, v;
  Names vertical;
  Medium medium = Medium::unknown;
};
const std::vector<Custom>& customs() {
  static const std::vector<Custom> all = {
      {"u", "v", {"w", "omega"}},
      {"U", "V", {"W", "OMEGA"}},
      {"ua", "va", {"wap", "wa"}},
      {"uwnd", "vwnd", {"omega"}, Medium::air},
      {"u_component_of_wind", "v_component_of_wind", {"vertical_velocity"}, Medium::air},
      {"uo", "vo", {"wo"}, Medium::sea},
      {"vozocrtx", "vomecrty", {"vovecrtz"}, Medium::sea},
      {"UVEL", "VVEL", {"WVEL"}, Medium::sea},
      {"water_u", "water_v", {"water_w"}, Medium::sea}};
  return all;
}

constexpr std::size_t text_bytes_max = 300;  // std::regex recurses

bool contains(const auto& all, const auto& one) { return std::ranges::find(all, one) != all.end(); }

// It is lenient about their spelling, since a speed that passed for none would be left out.
bool are_units_of_speed(std::string units) {
  static const std::regex brackets("[{}()]"), longer(R"(\b(years?|yr|a|months?)\b)");
  units =
      std::regex_replace(std::regex_replace(units.substr(0, text_bytes_max), brackets, ""), longer, "day");
  boost::replace_all(units, "⁻¹", "-1");
  boost::replace_all(units, "_", " ");
  return cf::conversion_to_rate(units, "m") || cf::conversion_to_rate(units, "Pa");
}

// Empty unless it has the form of one. cfgrib writes "unknown", and people the variable's own name, but CF
// calls no other speed than omega by a single word.
std::string standard_name(const Variable& variable) {
  static const std::regex form(R"([a-z]\w*)");
  const std::string name = variable.text("standard_name").substr(0, text_bytes_max);
  if (name.find('_') == name.npos && name != "omega" && are_units_of_speed(variable.units)) return "";
  return name != "unknown" && std::regex_match(name, form) ? name : "";
}

// The standard name of the other component. Empty unless this is one along x.
std::string partner_of(const std::string& name) {
  static const std::regex along_x(R"((\w+_)?(eastward|x)(_wind\w*|_\w*velocity\w*))");
  std::smatch parts;
  if (!std::regex_match(name, parts, along_x)) return "";
  return parts.str(1) + (parts[2] == "x" ? "y" : "northward") + parts.str(3);
}

bool is_vertical(const std::string& name) {
  return cf::is_any_of(name, {"upward_air_velocity", "downward_air_velocity", "upward_sea_water_velocity",
                              "downward_sea_water_velocity", "lagrangian_tendency_of_air_pressure", "omega",
                              "vertical_air_velocity_expressed_as_tendency_of_pressure"});
}

// CF's qualifiers for a share of the flow, or for what the flow carries.
bool is_part(const std::string& name) {
  return cf::has_any_of(name, {"_ice_", "stokes", "shear", "geostrophic", "barotropic", "bolus", "due_to"}) ||
         name.starts_with("tendency");
}

Medium medium_of(const std::string& name) {
  return cf::has_any_of(name, {"sea_water"})       ? Medium::sea
         : cf::has_any_of(name, {"wind", "_air_"}) ? Medium::air
                                                   : Medium::unknown;
}

bool may_be_speed(const Variable& variable) {
  return variable.units.empty() || are_units_of_speed(variable.units);
}

bool speaks_of_the_vertical(const std::string& text) {
  static const std::regex words(R"(vert|upw|downw|omega|lagrangian|wvel|(^|[^a-z])[wz]([^a-z]|$))");
  return std::regex_search(boost::to_lower_copy(text.substr(0, text_bytes_max)), words);
}

// A name alone is evidence only if nothing else in the header may say otherwise.
bool suits_a_vertical_name(const Variable& variable) {
  const std::string meaning = standard_name(variable), said = variable.text("long_name");
  if (!meaning.empty()) return !is_part(meaning) && speaks_of_the_vertical(meaning);
  return may_be_speed(variable) && (said.empty() || said == variable.name || speaks_of_the_vertical(said) ||
                                    cf::conversion_to_rate(variable.units, "Pa"));
}

// It is named as a vertical wind, and neither its units nor its standard name prove that it is none.
bool may_be_a_mislabelled_vertical(const Variable& variable) {
  const auto has_it = [&](const Custom& custom) { return contains(custom.vertical, variable.name); };
  const auto writes_it = [&](const cf::Producer& producer) {
    return contains(producer.upward, variable.name) || contains(producer.omega, variable.name);
  };
  if (std::ranges::none_of(customs(), has_it) && std::ranges::none_of(cf::known_producers(), writes_it))
    return false;
  if (may_be_speed(variable)) return !standard_name(variable).ends_with("_speed");
  return standard_name(variable).empty() && (variable.units == "1" || !cf::is_known_unit(variable.units));
}

std::string line_for(const Names& names) {
  Names quoted;
  for (const std::string& name : names)
    quoted.push_back(nlohmann::json(name).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  return fmt::format("wind = [{}]", fmt::join(quoted, ", "));
}

// Two horizontal components.
struct Flow {
  const Variable *u, *v;
  std::string evidence;
  const Custom* custom = nullptr;
  bool has_standard_names = false;

  Names names() const { return {u->name, v->name}; }
  bool is_part() const { return dataset::is_part(standard_name(*u)); }
  Medium medium() const {
    const Medium said = medium_of(standard_name(*u));
    return said == Medium::unknown && custom ? custom->medium : said;
  }
};

// Whether a producer writes `other` as a further form of `flow`, as ROMS writes u_eastward beside u.
bool is_form_of(const Flow& flow, const Flow& other) {
  return std::ranges::any_of(cf::known_producers(), [&](const cf::Producer& producer) {
    const auto place = [&](const Flow& each) {
      return std::ranges::find(producer.winds, each.u->name, &cf::Producer::Pair::u);
    };
    return place(flow) < place(other) && place(other) != producer.winds.end();
  });
}

// Whether nobody who gives both would mean `other`.
bool outranks(const Flow& flow, const Flow& other) {
  if (!flow.custom || flow.is_part()) return false;
  if (other.is_part()) return true;
  const bool has_more_levels = flow.u->has_levels && !other.u->has_levels;
  if (other.custom) return has_more_levels && (other.medium() != Medium::sea || flow.medium() == Medium::sea);
  if (flow.medium() == Medium::sea && other.medium() == Medium::air) return true;  // the wind that drove it
  if (other.u->has_levels && !flow.u->has_levels) return false;
  if (other.medium() == flow.medium()) return true;
  if (other.medium() == Medium::sea) return flow.medium() != Medium::air && is_form_of(flow, other);
  return has_more_levels || is_form_of(flow, other);
}

class Chooser {
 public:
  Chooser(const Listing& listing, const Names& scalars) : listing_(listing), scalars_(scalars) {}

  Result<WindChoice> choose() {
    find_flows();
    const auto is_best = [&](const Flow& flow) {
      return std::ranges::all_of(flows_, [&](const Flow& it) { return &it == &flow || outranks(flow, it); });
    };
    const auto flow = std::ranges::find_if(flows_, is_best);
    if (flow == flows_.end()) return ask();
    // It is the only flow that we know, which is too little if it is a share, or one of a producer's many.
    if ((flow->is_part() || (!flow->custom && !flow->has_standard_names)) &&
        !unexplained(*flow, flow->u->has_levels && !flow->is_part()).empty())
      return ask();

    WindChoice choice{flow->names(), {"wind", "", flow->evidence}};
    if (const auto [vertical, evidence] = find_vertical(*flow); vertical.size() == 1) {
      choice.names.push_back(vertical[0]);
      if (evidence != flow->evidence) choice.decision.evidence += ", and for the third by " + evidence;
    } else if (!vertical.empty()) {
      return ask_for_vertical(*flow, vertical);
    } else if (!listing_.is_whole || (listing_.may_be_stale && flow->u->has_levels)) {
      return ask();
    } else if (flow->u->has_levels) {
      if (const Names doubtful = unexplained(*flow, true); !doubtful.empty())
        return ask_for_vertical(*flow, doubtful);
      choice.decision.evidence += "; nothing else on their levels may be a vertical wind";
      for (const auto& [name, variable] : listing_.variables)
        if (standard_name(variable) == "upward_ocean_mass_transport")
          choice.decision.evidence += fmt::format(", and {} is left out as a transport of mass", name);
    }
    choice.decision.choice = fmt::format("{}", fmt::join(choice.names, ", "));
    return choice;
  }

 private:
  const Variable* find(std::string_view name) const {
    const auto found = listing_.variables.find(std::string(name));
    return found == listing_.variables.end() ? nullptr : &found->second;
  }

  Flow* add_flow(const Variable* u, const Variable* v, std::string evidence) {
    if (!u || !v) return nullptr;
    const auto known = std::ranges::find_if(flows_, [&](const Flow& it) { return it.u == u && it.v == v; });
    return known != flows_.end() ? &*known : &flows_.emplace_back(Flow{u, v, std::move(evidence)});
  }

  void find_flows() {
    for (const auto& [name, u] : listing_.variables) {
      const std::string partner = partner_of(standard_name(u));
      std::vector<const Variable*> partners;
      for (const auto& [other, v] : listing_.variables)
        if (!partner.empty() && standard_name(v) == partner) partners.push_back(&v);
      // Of several, its own has a name that differs in one letter.
      const auto is_twin = [&](const Variable* v) {
        return v->name.size() == name.size() &&
               std::ranges::equal(std::ranges::mismatch(name, v->name).in1 + 1, name.end(),
                                  std::ranges::mismatch(name, v->name).in2 + 1, v->name.end());
      };
      if (std::ranges::any_of(partners, is_twin)) std::erase_if(partners, std::not_fn(is_twin));
      for (const Variable* v : partners) add_flow(&u, v, "their standard names")->has_standard_names = true;
      for (const cf::Recognised& producer : u.producers)
        for (const cf::Producer::Pair& pair : producer->winds)
          if (pair.u == name && may_be_speed(u))
            add_flow(&u, find(pair.v), "the names of " + producer.evidence);
    }
    // Units that we cannot read are the job's to refuse, unless there is another flow.
    for (const bool is_last_resort : {false, true}) {
      if (is_last_resort && !flows_.empty()) break;
      for (const Custom& custom : customs())
        if (const Variable* u = find(custom.u); u && (is_last_resort || may_be_speed(*u)))
          if (Flow* flow = add_flow(u, find(custom.v), "their customary names")) flow->custom = &custom;
    }
  }

  // Those with the best evidence, and that evidence.
  std::pair<Names, std::string> find_vertical(const Flow& flow) const {
    Names own, standard, listed, foreign;
    std::string producer_evidence;
    for (const auto& [name, variable] : listing_.variables) {
      const std::string meaning = standard_name(variable);
      const bool is_of_another_medium =
          flow.medium() != Medium::unknown &&
          !contains(std::array{flow.medium(), Medium::unknown}, medium_of(meaning));
      if (contains(flow.names(), name) || is_of_another_medium) continue;
      const bool suits = suits_a_vertical_name(variable);
      if (flow.custom && suits && contains(flow.custom->vertical, name)) own.push_back(name);
      if (is_vertical(meaning) && (flow.u->has_levels || !variable.has_levels)) standard.push_back(name);
      if (!flow.u->has_levels || !variable.has_levels || !may_be_speed(variable)) continue;
      for (const cf::Recognised& producer : variable.producers) {
        if (!contains(producer->upward, name) && !contains(producer->omega, name)) continue;
        if ((!suits && !meaning.empty()) || contains(listed, name)) continue;
        listed.push_back(name);
        producer_evidence = "the names of " + producer.evidence;
      }
      const auto has_it = [&](const Custom& custom) { return contains(custom.vertical, name); };
      if (suits && std::ranges::any_of(customs(), has_it)) foreign.push_back(name);
    }
    if (!own.empty()) return {own, "their customary names"};
    if (!standard.empty()) return {standard, "their standard names"};
    if (!listed.empty()) return {listed, producer_evidence};
    return {foreign, "their customary names"};
  }

  // In CF, what has no units is a pure number, as ROMS's salt is. A bare array follows no convention.
  bool may_lack_its_units(const Variable& variable, const Flow& flow) const {
    const std::string said = variable.text("long_name");
    if (!said.empty() && flow.u->has("units") && !speaks_of_the_vertical(variable.name + " " + said))
      return false;
    if (!variable.refusal.empty() && variable.grib_levels.empty()) return !contains(scalars_, variable.name);
    return variable.dimensions.size() >= flow.u->dimensions.size() &&
           (is_real(variable.type) || variable.has("scale_factor")) && !contains(scalars_, variable.name);
  }

  // Whatever may be a speed, and is not known to be something other than a component of the flow.
  Names unexplained(const Flow& flow, bool only_on_levels) const {
    std::set<std::string> explained;
    for (const Flow& each : flows_) explained.insert({each.u->name, each.v->name});
    for (const auto& [name, variable] : listing_.variables) {
      Names coordinates;
      boost::split(coordinates, variable.text("coordinates"), boost::is_any_of(" \t\n,"));
      explained.insert(coordinates.begin(), coordinates.end());
    }
    Names found;
    for (const auto& [name, variable] : listing_.variables) {
      // All but one of its messages may be lost.
      const bool has_lost_levels = flow.u->grib_levels.contains(variable.text("GRIB_typeOfLevel")) &&
                                   may_be_a_mislabelled_vertical(variable);
      if (explained.contains(name) || (only_on_levels && !variable.has_levels && !has_lost_levels)) continue;
      if (!variable.units.empty() && !contains(scalars_, name) && may_be_a_mislabelled_vertical(variable)) {
        found.push_back(name);
        continue;
      }
      const std::string meaning = standard_name(variable);
      if (!meaning.empty() && (is_part(meaning) || !speaks_of_the_vertical(meaning))) continue;
      const bool is_speed = variable.units.empty()
                                ? may_lack_its_units(variable, flow)
                                : variable.units == flow.u->units || are_units_of_speed(variable.units);
      if (is_speed || cf::is_any_of(name, {"etadot", "eta_dot"})) found.push_back(name);
    }
    std::ranges::stable_partition(found, [&](const std::string& name) {
      return speaks_of_the_vertical(name + " " + find(name)->text("long_name"));
    });
    return found;
  }

  tl::unexpected<Error> ask() const {
    Names lines, all;
    for (const Flow& flow : flows_) {
      Names names = flow.names();
      if (const Names vertical = find_vertical(flow).first; vertical.size() == 1)
        names.push_back(vertical[0]);
      lines.push_back(line_for(names));
    }
    if (lines.empty()) lines.push_back(line_for({"u", "v"}));
    for (const auto& [name, variable] : listing_.variables) all.push_back(name);
    return bad_input(fmt::format(
        "field.wind: say which variables are the wind or the current, with the vertical one if "
        "there is one, as "
        "in {}{}{}{}",
        fmt::join(lines, " or "), all.empty() ? "" : ", from among ", fmt::join(all, ", "),
        listing_.is_whole && !listing_.may_be_stale ? "" : "; a store does not list all that it has"));
  }

  static tl::unexpected<Error> ask_for_vertical(const Flow& flow, const Names& doubtful) {
    Names three = flow.names();
    three.push_back(doubtful[0]);
    return bad_input(fmt::format("field.wind: `{}` may be the vertical wind{}{}; if so, give {}, or else {}",
                                 doubtful[0], doubtful.size() > 1 ? ", as may " : "",
                                 fmt::join(doubtful.begin() + 1, doubtful.end(), ", "), line_for(three),
                                 line_for(flow.names())));
  }

  const Listing& listing_;
  const Names& scalars_;
  std::vector<Flow> flows_;
};

}  // namespace

Result<WindChoice> choose_wind(const Listing& listing, const std::vector<std::string>& scalars) {
  return Chooser(listing, scalars).choose();
}

}  // namespace tidewright::dataset
