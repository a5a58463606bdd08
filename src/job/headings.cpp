#include "job/headings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tidewright::job {
namespace {

constexpr std::string_view beginnings =
    "release released start started starts begin launch launched deploy deployed deployment departure "
    "arrival emission emitted birth born delay valid";
constexpr std::string_view time_units = "s sec second min minute h hr hour d day week month a y yr year";

bool is_among(const std::string& word, std::string_view words) {
  return fmt::format(" {} ", words).find(' ' + word + ' ') != std::string::npos;
}

}  // namespace

Heading::Heading(std::string_view text) {
  for (unsigned char before = ' '; const unsigned char c : text) {
    if (std::isalpha(c) != 0) {
      if (std::isalpha(before) == 0 || (std::isupper(c) != 0 && std::islower(before) != 0))
        words_.emplace_back();
      words_.back() += static_cast<char>(std::tolower(c));
    }
    before = c;
  }
  if (text.starts_with('T') && words_ == std::vector<std::string>{"t"}) words_ = {"temperature"};
  // Rates, as `eggs/day` and `co2_t_yr` are, but not `day/month/year` or `start_t_h`.
  const std::size_t count = words_.size();
  if (count > 1 && is_among(words_.back(), time_units) &&
      (text.find('/') != text.npos || (count > 2 && words_[count - 2] == "t"))) {
    Heading amount = *this;
    amount.words_.pop_back();
    if (!amount.names_a_time() && !amount.has_any("dd mon")) words_.emplace_back("per");
  }
}

bool Heading::has_any(std::string_view words) const {
  return std::ranges::any_of(words_, [&](const std::string& word) { return is_among(word, words); });
}

bool Heading::has_only(std::string_view words) const {
  return !words_.empty() &&
         std::ranges::all_of(words_, [&](const std::string& word) { return is_among(word, words); });
}

bool Heading::names_degrees(int axis) const {
  return axis == 0 ? has_any("lon lons longitude longitudes lng xlong tlong ulong geolon glamt") ||
                         (has_any("long") && has_only("long deg degrees e east"))
                   : has_any("lat lats latitude latitudes xlat tlat ulat geolat gphit");
}

bool Heading::names_a_duration() const {
  return !has_any("date datetime timestamp yyyy hh") &&
         has_any(
             "travel transit flight drift run life lifetime halflife half age old residence duration decay "
             "mixing relaxation exposure response scale per rate max total mean interval length count "
             "settling sink sinking rise retention turnover damping folding incubation competency pld "
             "m km mm cm g kg mg ug l mol bq ton tons tonne tonnes kt gg tg");
}

bool Heading::names_a_time() const {
  if (names_a_duration() || has_only("emission emitted valid") ||
      has_any("end ended stop recovery recovered created updated modified installed established built"))
    return false;
  if (has_any(
          "time times date dates datetime datetimes timestamp datestamp datum zeit uhrzeit fecha hora heure "
          "releasetime releasedate starttime startdate epoch utc gmt year yr yyyy yy month day doy yday "
          "dayofyear jday jd mjd juld julian hour hours hr hrs hh hhmm hhmmss minute minutes seconds days "
          "clock ymd ymdh yymmdd yymmddhh yyyymmdd yyyymmddhh dtg delay"))
    return true;
  const std::string vague = fmt::format("{} t when offset min sec second", beginnings);
  return has_any(vague) && has_only(vague + " s h d at after on");
}

bool Heading::names_the_release() const {
  return names_a_time() && has_any(beginnings) && !has_only("release deployment launch emission valid");
}

double Heading::seconds_divided() const {
  // `time_in_air` and `sunshine_hours` are amounts of time.
  const bool is_plural = has_any("hours hrs minutes seconds");
  if (!names_a_time() || (has_any("in above below spent") && !has_any("utc gmt") && !is_plural) ||
      (is_plural && !has_only(fmt::format("{} hours hrs minutes seconds time utc gmt local decimal in of day "
                                          "since after midnight",
                                          beginnings))))
    return 0;
  if (has_any("time hour hours hr hrs hh hhmm hhmmss clock utc gmt zeit uhrzeit hora heure")) return 86400;
  return has_any("minute minutes min") ? 3600 : has_any("second seconds sec") ? 86400 : 0;
}

bool Heading::plainly_names_a_clock() const {
  return has_only(fmt::format(
      "{} time hour hours hr hrs h hh hhmm hhmmss clock utc gmt zeit uhrzeit hora heure minute minutes min "
      "second seconds sec s local decimal in of day since after midnight",
      beginnings));
}

bool Heading::names_a_time_zone() const {
  return has_any("timezone tz tzone") || (has_any("time utc gmt") && has_any("zone")) ||
         (has_any("utc gmt") && has_any("offset"));
}

bool Heading::names_a_hemisphere() const {
  return has_any(
             "hemisphere hemispheres hemisferio halbkugel hem hemi hemis ns ew eorw gpslongitude "
             "gpslatitude") ||
         has_only("n s e w") || (has_any("long") && has_any("dir direction ref sign")) || names_degrees(0) ||
         names_degrees(1);
}

bool Heading::may_name_a_hemisphere() const {
  return names_a_hemisphere() || words_.empty() ||
         (!has_only("flag") &&
          has_only(
              "side sign ref dir direction orientation cardinal compass quadrant indicator suffix pole north "
              "south east west n s e w or eor nor sn we flag h x y unnamed column col"));
}

bool Heading::is_vague() const {
  constexpr std::array hints = {"hemi",       "emisf", "misph", "halb",  "half", "halv",  "lat",
                                "lon",        "coord", "koord", "gps",   "dir",  "richt", "sign",
                                "vorzeichen", "nor",   "east",  "breit", "geo",  "deg",   "pos"};
  const auto is_bare = [](const std::string& word) {
    return word.size() <= 3 ||
           is_among(word, "field column unnamed value variable letter char text extra other info data");
  };
  const auto has_a_hint = [&](const std::string& word) {
    return std::ranges::any_of(hints, [&](const char* hint) { return word.starts_with(hint); });
  };
  return std::ranges::all_of(words_, is_bare) || std::ranges::any_of(words_, has_a_hint);
}

bool Heading::may_name_a_side_or_a_flag() const {
  return has_any(
      "bank riverbank shore coast slope flank face facing exposure margin edge wall boundary border transect "
      "line "
      "section leg arm branch inlet outlet gate entrance lane runway bound heading region zone area district "
      "basin "
      "ufer hang rive cote versant orilla costa ladera riva sponda oever kust "
      "active activo activa ativo ativa attivo attiva valid valido valida");
}

bool Heading::names_a_label() const {
  return has_any(
      "name site station id label code type kind class group size species sector wind wd aspect "
      "season element sex stage status category quality");
}

}  // namespace tidewright::job
