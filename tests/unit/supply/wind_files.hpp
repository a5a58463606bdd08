// A small ensemble on disk in which every value says where it belongs.
#pragma once

#include <gtest/gtest.h>
#include <netcdf.h>

#include <filesystem>
#include <numeric>

#include "dataset/describe.hpp"
#include "job/job.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::supply {

class WindFiles {
 public:
  static constexpr std::size_t snapshots = 16, nz = 6, ny = 19, nx = 36, variables = 4;
  static constexpr std::size_t snapshot_bytes = 4 * variables * nz * ny * nx;

  // A file for each member. `chunk` is time, z, y, x; if it is given, the variables are compressed.
  WindFiles(std::uint32_t members, std::vector<std::size_t> chunk) {
    std::string name = testing::TempDir() + "winds-XXXXXX";
    folder_ = ::mkdtemp(name.data());
    for (std::uint32_t member = 0; member < members; ++member) {
      write(member, chunk);
      patterns_.push_back(path(member));
    }
  }
  ~WindFiles() { std::filesystem::remove_all(folder_); }

  std::filesystem::path path(std::uint32_t member) const {
    return folder_ / (std::to_string(member) + ".nc");
  }

  job::SharedJob job(bool backward = false) const {
    job::Job job;
    const field::Date start, end{.seconds = snapshots - 1};
    job.field = dataset::describe(*platform::make_objects(),
                                  {folder_, patterns_, {"u", "v", "w"}, {"q"}, {}, {}, {}, 1, start, end})
                    .value();
    job.timeline = {backward ? end.seconds : 0, backward ? -1.0 : 1.0, snapshots - 1};
    job.plan.bricks = {{8, 8, 3}, {2, 1, 1}};
    return std::make_shared<job::Job>(std::move(job));
  }

  static bool is_right(const field::Bricks& bricks, field::BrickKey key, const float* values) {
    const field::Box box = bricks.box(key.brick);
    for (std::size_t point = 0; point < box.points(); ++point) {
      const std::size_t x = (nx + box.first[0] + point % box.size[0]) % nx;
      const std::size_t y = ny - 1 - (box.first[1] + point / box.size[0] % box.size[1]);
      const std::size_t z = box.first[2] + point / box.size[0] / box.size[1];
      for (std::size_t v = 0; v < variables; ++v)
        if (values[v < 3 ? 3 * point + v : 3 * box.points() + point] !=
            first_value(key.member, v) + ((key.snapshot * nz + z) * ny + y) * nx + x)
          return false;
    }
    return true;
  }

 private:
  static constexpr std::size_t values_each = snapshots * nz * ny * nx;
  static float first_value(std::uint32_t member, std::size_t v) {
    return (member * variables + v) * values_each;
  }

  void write(std::uint32_t member, const std::vector<std::size_t>& chunk) const {
    int file = 0, dimensions[4], id = 0;
    ASSERT_EQ(nc_create(path(member).c_str(), NC_NETCDF4, &file), NC_NOERR);
    const auto define = [&](const char* name, std::string_view units, int rank, const int* its_dimensions) {
      nc_def_var(file, name, NC_FLOAT, rank, its_dimensions, &id);
      nc_put_att_text(file, id, "units", units.size(), units.data());
    };
    const std::tuple<const char*, const char*, std::size_t, float, float> axes[] = {
        {"time", "seconds since 1970-01-01", snapshots, 0, 1},
        {"level", "hPa", nz, 100, 100},
        {"lat", "degrees_north", ny, 90, -10},
        {"lon", "degrees_east", nx, 0, 10}};
    std::vector<float> values(values_each);
    for (int* dimension = dimensions; const auto& [name, units, length, first, step] : axes) {
      nc_def_dim(file, name, length, dimension);
      define(name, units, 1, dimension++);
      for (std::size_t i = 0; i < length; ++i) values[i] = first + step * i;
      nc_put_var_float(file, id, values.data());
    }
    for (std::size_t v = 0; const char* name : {"u", "v", "w", "q"}) {
      define(name, v == 2 ? "Pa/s" : "m/s", 4, dimensions);
      if (!chunk.empty()) {
        nc_def_var_chunking(file, id, NC_CHUNKED, chunk.data());
        nc_def_var_deflate(file, id, 1, 1, 1);
      }
      std::iota(values.begin(), values.end(), first_value(member, v++));
      nc_put_var_float(file, id, values.data());
    }
    ASSERT_EQ(nc_close(file), NC_NOERR);
  }

  std::filesystem::path folder_;
  std::vector<std::string> patterns_;
};

}  // namespace tidewright::supply
