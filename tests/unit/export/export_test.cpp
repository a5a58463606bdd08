// What must hold whatever the source does. tests/system/test_export.py tries the real readers.
#include <netcdf.h>

#include <cmath>
#include <fstream>

#include "export/layout.hpp"
#include "fixture.hpp"

namespace tidewright::exports {
namespace {

template <class T>
T value_in(const fs::path& path, const char* name, std::size_t row, std::size_t obs = 0) {
  int file = 0, variable = 0;
  T value{};
  const std::size_t place[] = {row, obs};
  EXPECT_EQ(nc_open(path.c_str(), NC_NOWRITE, &file), NC_NOERR);
  EXPECT_EQ(nc_inq_varid(file, name, &variable), NC_NOERR);
  EXPECT_EQ(nc_get_var1(file, variable, place, &value), NC_NOERR);
  nc_close(file);
  return value;
}

TEST_F(Export, PutsRecordsInTheirRowsAcrossBands) {
  ASSERT_GE(Layout(job, range).bands(), 3u);
  ASSERT_TRUE(to("a.nc"));
  const fs::path path = folder / "a.nc";
  for (const Trajectory n : {3, 424, 449, 454, 899}) {
    const std::size_t row = n - range.first, last = n % 5 - 1;
    EXPECT_EQ(value_in<std::int64_t>(path, "trajectory", row), std::int64_t(n));
    EXPECT_EQ(value_in<std::int32_t>(path, "ensemble_member", row), n >= 450);
    EXPECT_EQ(value_in<job::Ending>(path, "status", row), job::Ending::stopped);
    EXPECT_EQ(value_in<double>(path, "time", row, last), 10.0 + last);
    EXPECT_EQ(value_in<double>(path, "x", row, last), n + 0.25 * last);
    EXPECT_EQ(value_in<std::int32_t>(path, "recorded_status", row, last), std::int32_t(last));
    EXPECT_TRUE(std::isnan(value_in<double>(path, "x", row, last + 1)));
    EXPECT_TRUE(std::isnan(value_in<double>(path, "time", row, 2000)));
  }
}

TEST_F(Export, ReturnsTheDigestOfItsRecords) {
  job::Digest expected;
  for (Trajectory n = range.first; n < range.end; ++n) {
    const job::Track track = track_of(n);
    for (std::size_t i = 0; i < track.steps.size(); ++i) {
      expected.add(n, 10.0 + i, ByteView(track.values).subspan(12 * i, 12));
    }
  }
  EXPECT_EQ(to("a.nc").value(), expected);
  EXPECT_EQ(to("a.zarr").value(), expected);
}

TEST_F(Export, LeavesNothingIfTheSourceIsWrong) {
  const job::TrackSource sources[] = {
      source_with([](auto& tracks) { tracks.pop_back(); }),
      source_with([](auto& tracks) { tracks.push_back(track_of(900)); }),
      source_with([](auto& tracks) { tracks[600] = tracks[599]; }),
      source_with([](auto& tracks) { tracks[600].ending = job::Ending::not_yet; }),
      source_with([](auto& tracks) { tracks[600].values.pop_back(); }),
      [](auto, auto&) -> Result<> { return unavailable("the cluster has gone"); },
  };
  for (const job::TrackSource& source : sources) {
    EXPECT_FALSE(to("a.nc", source));
    EXPECT_FALSE(to("a.zarr", source));
    EXPECT_EQ(entries(), 0);
  }
}

TEST_F(Export, ReplacesAnEarlierExportOnlyOnSuccess) {
  ASSERT_TRUE(to("a.zarr"));
  std::ofstream(folder / "a.zarr/time/999.0");
  EXPECT_FALSE(to("a.zarr", source_with([](auto& tracks) { tracks.pop_back(); })));
  EXPECT_TRUE(fs::exists(folder / "a.zarr/time/999.0"));
  fs::last_write_time(folder / "a.zarr/time/999.0", fs::last_write_time(folder / "a.zarr/.zmetadata"));
  EXPECT_TRUE(to("a.zarr/"));
  EXPECT_FALSE(fs::exists(folder / "a.zarr/time/999.0"));
  EXPECT_EQ(entries(), 1);
}

TEST_F(Export, RefusesRecordsWithAnotherDigest) {
  EXPECT_FALSE(
      write(job, source_with(), {.out = folder / "a.nc", .range = range, .digest = job::Digest{1, 2}}));
  EXPECT_EQ(entries(), 0);
}

TEST_F(Export, SparesOtherFolders) {
  for (const std::string name : {"mine.zarr", "mine.nc"}) {
    fs::create_directory(folder / name);
    std::ofstream(folder / name / ".zattrs") << "{}";
    EXPECT_EQ(to(name).error().kind, Error::Kind::bad_input);
    EXPECT_TRUE(fs::exists(folder / name / ".zattrs"));
  }
}

TEST_F(Export, ClearsAwayAKilledExport) {
  const job::TrackSource killed = [](auto, auto&) -> Result<> { std::_Exit(9); };
  EXPECT_EXIT((void)to("a.zarr", killed), testing::ExitedWithCode(9), "");
  EXPECT_EQ(entries(), 1);
  EXPECT_FALSE(fs::exists(folder / "a.zarr"));
  ASSERT_TRUE(to("a.zarr"));
  EXPECT_EQ(entries(), 1);
}

TEST_F(Export, SparesTheDraftOfALivingExport) {
  EXPECT_TRUE(to("a.zarr", source_with([&](auto&) { EXPECT_TRUE(to("a.zarr")); })));
}

}  // namespace
}  // namespace tidewright::exports
