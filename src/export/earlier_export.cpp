#include "export/earlier_export.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <cstdio>

#include "base/c_strings.hpp"
#include "dataset/formats.hpp"
#include "export/parquet_file.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::exports {
namespace {

namespace fs = std::filesystem;
using Kind = EarlierExport::Kind;
using WantsPlaces = std::function<bool(const EarlierExport&)>;

constexpr std::uint64_t values_at_once = 1 << 20;

Result<> read_arrays(const fs::path& path, const WantsPlaces& wants_places, const TakePlace& take) {
  const field::Format format = path.extension() == ".zarr" ? field::Format::zarr : field::Format::netcdf;
  const std::unique_ptr<platform::Objects> objects = platform::make_objects();
  dataset::Buffered buffered{*objects};
  dataset::Pages pages;
  const Result<field::File> file = dataset::find_file(*objects, format, path);
  TW_TRY(file);
  const auto opened =
      dataset::open_container(buffered, format, *file, {{"time", "lon", "lat", "x", "y", "z"}, true, true});
  TW_TRY(opened);
  const dataset::Container& container = **opened;
  const auto& attributes = container.attributes();
  const dataset::Array* time = container.find("time");
  EarlierExport found{.is_selection = attributes.contains("tidewright_times") ||
                                      attributes.contains("tidewright_condition")};
  // A part of a result that was saved again, as seeds, may still have the result's attributes.
  if (attributes.contains("tidewright_grid")) {
    found.kind = Kind::grid;
  } else if (attributes.contains("tidewright_start") && time && time->dimensions.size() == 2 &&
             time->dimensions[0].name == "trajectory" &&
             time->dimensions[1].length > (found.is_selection ? 0U : 1U)) {
    found.kind = Kind::trajectories;
  }
  if (const auto seeds = attributes.find("tidewright_seeds"); seeds != attributes.end())
    found.seeds = seeds->second.text;
  if (!wants_places(found) || found.kind != Kind::trajectories) return {};

  const bool on_sphere = container.find("lon") || container.find("lat");
  const std::array axes = {container.find(on_sphere ? "lon" : "x"), container.find(on_sphere ? "lat" : "y"),
                           container.find("z"), found.is_selection && time->refusal.empty() ? time : nullptr};
  const auto& start = attributes.find("tidewright_start")->second.numbers;
  const std::uint64_t rows = time->dimensions[0].length, width = time->dimensions[1].length;
  const std::uint64_t most = std::max<std::uint64_t>(values_at_once / width, 1);
  for (std::uint64_t first = 0; first < rows; first += most) {
    dataset::Selection selection{{first, 0}, {std::min(most, rows - first), width}};
    std::vector places(selection.count[0] * width, std::array<double, 4>{NAN, NAN, NAN, NAN});
    for (int a = 0; a < 4; ++a) {
      if (!axes[a] || axes[a]->dimensions != time->dimensions || axes[a]->type == dataset::Type::other)
        continue;
      if (!axes[a]->refusal.empty()) return failure(axes[a]->refusal);
      const std::size_t size = dataset::size_of(axes[a]->type);
      Bytes bytes(places.size() * size);
      selection.to = bytes.data();
      TW_TRY(container.read({*objects, pages}, *axes[a], {&selection, 1}));
      for (std::size_t i = 0; i < places.size(); ++i)
        places[i][a] = dataset::with_type(
            axes[a]->type, [&]<class T>(T) { return static_cast<double>(load<T>(&bytes[i * size])); });
    }
    for (std::size_t i = 0; i < places.size(); ++i) {
      const auto [x, y, z, when] = places[i];
      if (!std::isnan(x) || !std::isnan(y) || !std::isnan(z))
        take(first + i / width, {x, y, z}, !start.empty() && when == start[0]);
    }
  }
  return {};
}

// As python/tidewright/parquet_command.py writes them. False if it ends too soon, or the places are not
// wanted.
bool read_piped(std::FILE* pipe, const WantsPlaces& wants_places, const TakePlace& take) {
  std::array<char, 18> head{};
  if (std::fread(head.data(), head.size(), 1, pipe) != 1) return false;
  const Kind kind = head[0] == 't' ? Kind::trajectories : head[0] == 'g' ? Kind::grid : Kind::none;
  if (!wants_places({kind, std::string(head.begin() + 2, head.end()), head[1] == '1'})) return false;
  std::uint64_t rows = 0;
  double trajectory = NAN;
  for (std::array<double, 5> record{}; std::fread(record.data(), sizeof record, 1, pipe) == 1;) {
    rows += std::exchange(trajectory, record[0]) != record[0] ? 1 : 0;
    take(rows - 1, {record[1], record[2], record[3]}, record[4] == 1);
  }
  return true;
}

Result<> read_parquet(const fs::path& path, const WantsPlaces& wants_places, const TakePlace& take) {
  Result<std::vector<std::string>> command = ParquetFile::command();
  TW_TRY(command);
  command->insert(command->end(), {"--places", path});
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return platform::system_failure("read", path);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  pid_t child = 0;
  int status =
      posix_spawnp(&child, command->front().c_str(), &actions, nullptr, c_strings(*command).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  ::close(ends[1]);
  bool is_wanted = true;
  std::FILE* pipe = ::fdopen(ends[0], "r");
  const bool was_read =
      pipe && read_piped(
                  pipe, [&](const EarlierExport& found) { return is_wanted = wants_places(found); }, take);
  pipe ? std::fclose(pipe) : ::close(ends[0]);
  if (status == 0) TEMP_FAILURE_RETRY(::waitpid(child, &status, 0));
  if (is_wanted && (!was_read || status != 0)) return failure("pyarrow cannot read it");
  return {};
}

}  // namespace

Result<> read_earlier_export(const fs::path& path, const WantsPlaces& wants_places, const TakePlace& take) {
  return (path.extension() == ".parquet" ? read_parquet : read_arrays)(path, wants_places, take);
}

}  // namespace tidewright::exports
