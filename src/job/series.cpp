#include "job/series.hpp"

#include "job/times.hpp"

namespace tidewright::job {

void read_series_keys(const Section& field, dataset::Request& request) {
  if (field.has("time_coordinate")) {
    request.time_coordinate = field.value("time_coordinate", "").is_array()
                                  ? field.texts("time_coordinate", R"(["time", "step"])")
                                  : std::vector{field.text("time_coordinate", "\"valid_time\"")};
    if (request.time_coordinate.empty() || request.time_coordinate.size() > 2)
      field.refuse(
          "time_coordinate",
          R"(must name the valid times, or a forecast's start and its step, as in ["time", "step"])");
  }
  if (field.has("longest_interval")) {
    request.longest_interval = seconds_in(field, "longest_interval");
    if (*request.longest_interval < 0) field.refuse("longest_interval", R"(must be above 0, such as "6h")");
  }
  request.members_by_place = field.has("pair_members");
  if (request.members_by_place && field.text("pair_members", "\"by place\"") != "by place")
    field.refuse("pair_members", R"(must be "by place"; leave it out to pair members by number or label)");
}

}  // namespace tidewright::job
