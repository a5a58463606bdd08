#include "sim/trial/sea_files.hpp"

#include <netcdf.h>

#include <cmath>

#include "base/result.hpp"
#include "sim/world/dice.hpp"

namespace tidewright::sim {
namespace {

constexpr std::size_t snapshots = 4, rows = 14, columns = 36;

void write(const std::filesystem::path& path, bool is_mesh) {
  int file = 0, dimensions[3];
  TW_CHECK(nc_create(path.c_str(), NC_NETCDF4, &file) == NC_NOERR);
  nc_def_dim(file, "time", snapshots, dimensions);
  nc_def_dim(file, "y", rows, dimensions + 1);
  nc_def_dim(file, "x", columns, dimensions + 2);
  const auto put = [&](const char* name, std::string_view units, int first, int rank, auto value_at) {
    int id = 0;
    nc_def_var(file, name, NC_DOUBLE, rank, dimensions + first, &id);
    nc_put_att_text(file, id, "units", units.size(), units.data());
    std::vector<double> values(snapshots * rows * columns);
    for (std::size_t n = 0; n < values.size(); ++n)
      values[n] = value_at(1.0 * (n % columns), std::floor(1.0 * n / columns));
    nc_put_var_double(file, id, values.data());
  };
  if (is_mesh) {
    put("glamf", "degrees_east", 1, 2, [](double i, double j) { return 10 * i + 4 * std::sin(j / 3); });
    put("gphif", "degrees_north", 1, 2,
        [](double i, double j) { return 8 * j - 50 + 5 * std::sin(i * 2 * std::numbers::pi / columns); });
  } else {
    Dice dice(1);
    put("time", "hours since 1970-01-01", 0, 1, [](double i, double) { return 8 * i; });
    for (const char* name : {"u", "v"})
      put(name, "m/s", 0, 3,
          [&](double, double) { return dice.chance(0.03) ? NAN : 150 * dice.fraction() - 50; });
  }
  TW_CHECK(nc_close(file) == NC_NOERR);
}

struct Folder {
  Folder() {
    std::string name = std::filesystem::temp_directory_path() / "sea-XXXXXX";
    path = ::mkdtemp(name.data());
    write(path / "sea.nc", false);
    write(path / "mesh.nc", true);
  }
  ~Folder() { std::filesystem::remove_all(path); }

  std::filesystem::path path;
};

}  // namespace

const std::filesystem::path& sea_folder() {
  static const Folder folder;
  return folder.path;
}

}  // namespace tidewright::sim
