#include "job/continuation.hpp"

#include <fmt/format.h>

#include <bit>
#include <cmath>

#include "dataset/cf/units.hpp"
#include "dataset/formats.hpp"
#include "job/places.hpp"
#include "job/times.hpp"
#include "job/windows.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::job {
namespace {

using dataset::Array;

constexpr std::uint64_t values_at_once = 1 << 21;

class Export {
 public:
  Export(const Section& particles, std::string path) : particles_(particles), path_(std::move(path)) {
    const field::Format format =
        std::filesystem::is_directory(path_) ? field::Format::zarr : field::Format::netcdf;
    const field::File file = checked(dataset::find_file(*objects_, format, path_));
    container_ = checked(dataset::open_container(buffered_, format, file, {{"time"}, true}));
    std::vector<std::string> names;
    for (const Array& array : container_->arrays()) names.push_back(array.name);
    container_ = checked(dataset::open_container(buffered_, format, file, {names, true}));
    const Array& time = array("time");
    if (time.dimensions.size() != 2 || time.dimensions[0].name != "trajectory" ||
        dataset::values_in(time.shape()) == 0)
      refuse_kind();
    rows_ = time.dimensions[0].length;
    for_each_row(time, [&](std::span<const double> times) {
      const std::size_t records =
          std::ranges::find_if(times, [](double t) { return std::isnan(t); }) - times.begin();
      lasts_.push_back(std::max<std::size_t>(records, 1) - 1);
    });
  }

  std::uint64_t rows() const { return rows_; }
  const Array& array(const std::string& name) const {
    const Array* found = container_->find(name);
    if (!found || found->type == dataset::Type::other || !found->refusal.empty()) refuse_kind();
    return *found;
  }
  std::vector<std::string> recorded() const {
    std::vector<std::string> names;
    for (const Array& each : container_->arrays())
      if (each.dimensions == array("time").dimensions && each.name != "time") names.push_back(each.name);
    return names;
  }
  // For each trajectory.
  std::vector<double> last(const std::string& name) {
    const Array& values = array(name);
    if (values.dimensions != array("time").dimensions && values.shape() != dataset::Shape{rows_})
      refuse_kind();
    std::vector<double> found;
    for_each_row(values, [&](std::span<const double> row) {
      found.push_back(row[std::min(lasts_[found.size()], row.size() - 1)]);
    });
    return found;
  }
  [[noreturn]] void refuse(const std::string& why) const {
    particles_.refuse("from", fmt::format("{}: {}", path_, why));
  }

 private:
  [[noreturn]] void refuse_kind() const {
    refuse("it is not an export of trajectories with their positions; write one with `tidewright export`");
  }

  template <class T>
  T checked(Result<T> result) const {
    if (!result) particles_.refuse("from", result.error().message);
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

  void for_each_row(const Array& values, auto take) {
    const std::uint64_t width = dataset::values_in(values.shape()) / rows_,
                        size = dataset::size_of(values.type);
    const std::uint64_t most = std::max<std::uint64_t>(values_at_once / width, 1);
    std::vector<double> row(width);
    for (std::uint64_t first = 0; first < rows_; first += most) {
      dataset::Selection selection{dataset::Shape(values.dimensions.size()), values.shape()};
      selection.start[0] = first;
      selection.count[0] = std::min(most, rows_ - first);
      Bytes bytes(selection.count[0] * width * size);
      selection.to = bytes.data();
      checked(container_->read({*objects_, pages_}, values, {&selection, 1}));
      for (std::size_t at = 0; at < bytes.size(); take(row)) {
        for (double& value : row) {
          value = dataset::with_type(values.type,
                                     [&]<class T>(T) { return static_cast<double>(load<T>(&bytes[at])); });
          at += size;
        }
      }
    }
  }

  const Section& particles_;
  const std::string path_;
  const std::unique_ptr<platform::Objects> objects_ = platform::make_objects();
  dataset::Buffered buffered_{*objects_};
  dataset::Pages pages_;
  std::shared_ptr<const dataset::Container> container_;
  std::uint64_t rows_ = 0;
  std::vector<std::size_t> lasts_;
};

// Returns how many particles each member has.
std::uint64_t check_members(Export& earlier, const Job& job) {
  const std::vector<double> members = earlier.last("ensemble_member");
  const std::uint64_t count = earlier.rows() / job.field.members;
  for (std::uint64_t row = 0; row < members.size(); ++row) {
    if (count > 0 &&
        members[row] == static_cast<double>(std::min<std::uint64_t>(row / count, job.field.members)))
      continue;
    earlier.refuse(
        fmt::format("it does not hold the same particles for each of this job's {} members; export all of a "
                    "job with as many",
                    job.field.members));
  }
  if (count * job.field.members != earlier.rows())
    earlier.refuse("it has more members than this job; give the winds of them all");
  return count;
}

// They are no starting values.
void read_positions(Export& earlier, Job& job, std::vector<Seed>& seeds) {
  const bool sphere = job.field.radius > 0;
  const std::array names = {sphere ? "lon" : "x", sphere ? "lat" : "y", "z"};
  for (int a = 0; a < 3; ++a) {
    const std::string theirs = earlier.array(names[a]).text("units"), &ours = job.field.axes[a].units;
    const std::optional<double> factor = dataset::cf::conversion(theirs, ours.empty() ? "1" : ours);
    if (!factor)
      earlier.refuse(fmt::format("its {} is in {}, but the field's in {}; use winds of the same kind",
                                 names[a], theirs, ours));
    const std::vector<double> values = earlier.last(names[a]);
    for (std::size_t row = 0; row < seeds.size(); ++row) seeds[row].position[a] = values[row] * *factor;
  }
  std::erase_if(job.seeding.columns,
                [&](const std::string& name) { return std::ranges::count(names, name) > 0; });
}

}  // namespace

void read_continuation(const Section& particles, const std::filesystem::path& folder,
                       Submission& submission) {
  Job& job = submission.job;
  Seeding& seeding = job.seeding;
  Export earlier(particles, folder / particles.text("from", "\"january.nc\""));
  seeding.count = seeding.continued = check_members(earlier, job);
  seeding.listed = true;
  // Steps are counted from 0 again, so with the same seed each particle would repeat its random walk.
  seeding.seed += (std::bit_cast<std::uint64_t>(job.timeline.start) | 1) * 0x9e3779b97f4a7c15 +
                  (std::bit_cast<std::uint64_t>(job.timeline.start) >> 32);

  std::vector<Seed>& seeds = submission.seeds;
  seeds.resize(earlier.rows());
  seeding.columns = earlier.recorded();
  read_positions(earlier, job, seeds);
  for (const std::string& column : seeding.columns) {
    const std::vector<double> values = earlier.last(column);
    for (std::size_t row = 0; row < seeds.size(); ++row) seeds[row].values.push_back(values[row]);
  }
  const std::vector<double> times = earlier.last("time"), endings = earlier.last("status");
  for (std::size_t row = 0; row < seeds.size(); ++row) {
    Seed& seed = seeds[row];
    if (endings[row] == 0 || !std::isfinite(seed.position[0] + seed.position[1] + seed.position[2]))
      earlier.refuse("its job had not finished; export it again once it is done");
    if (endings[row] != static_cast<double>(Ending::reached_end)) {
      seed.release = Seed::ended;
      continue;
    }
    if (std::abs(times[row] - job.timeline.start) >
        1e-6 * std::abs(job.timeline.dt) + rounding_slack(job.timeline))
      earlier.refuse(fmt::format("it ends at {}; make that time.start", moment_text(times[row], job.field)));
    for (int a = 0; a < 3; ++a) {
      if (const double x = seed.position[a]; !covers(job.field, a, {x, x}))
        earlier.refuse(fmt::format("trajectory {} ends at {}, outside {}; use winds that cover it", row, x,
                                   extent_text(job.field, a)));
    }
    const auto [x, y, z] = seed.position;
    if (const std::string why = why_off_mesh(job.field, {x, x}, {y, y}); !why.empty())
      earlier.refuse(fmt::format("trajectory {}: {}; use winds that cover it", row, why));
  }
}

}  // namespace tidewright::job
