#include <fstream>
#include <thread>

#include "platform/real/objects/objects.hpp"
#include "unit/platform/support.hpp"

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;

struct FileStore : testing::Test {
  std::string write(const std::string& name, std::string_view text) const {
    fs::create_directories((folder.path / name).parent_path());
    std::ofstream(folder.path / name) << text;
    return folder.path / name;
  }
  Object pin(const std::string& path) const { return objects->stat(path).value().value(); }
  Result<Bytes> read(const Object& object, std::uint64_t offset, std::size_t size) const {
    Bytes got(size);
    TW_TRY(objects->read(object, offset, got));
    return got;
  }

  TemporaryFolder folder;
  std::unique_ptr<Objects> objects = make_objects();
};

TEST_F(FileStore, FindsAndReads) {
  const std::string a = write("w/a.nc", "0123456789"), b = write("w/deep/b.nc", "b");
  EXPECT_EQ(read(pin(a), 3, 4), bytes("3456"));
  EXPECT_EQ(read(pin(a), 7, 4).error().kind, Error::Kind::failure);
  EXPECT_EQ(objects->stat(a + "x").value(), std::nullopt);
  EXPECT_EQ(objects->stat(folder.path).value(), std::nullopt);
  EXPECT_EQ(objects->glob(folder.path / "w/{*.nc,*/?.nc}").value().paths, std::vector({a, b}));
}

TEST_F(FileStore, APatternPassesOverNothingThatMayBeThere) {
  const std::string a = write("0/w.nc", ""), b = write("2/w.nc", ""), odd = write("2/{a,b}[1].nc", "");
  write("README", "");
  write("empty/.hidden.nc", "");
  const auto glob = [&](const char* pattern) { return objects->glob(folder.path / pattern); };
  for (const char* pattern : {"*/w.nc", "?/w.*", "{0,2}/w*.{nc,nc4}", "{0,{2,empty}}/[vw].nc", "*/{v,w}.nc"})
    EXPECT_EQ(glob(pattern).value().paths, std::vector({a, b})) << pattern;
  EXPECT_EQ(glob(R"(2/\{a,b\}\[1\].nc)").value().paths, std::vector({odd}));
  EXPECT_EQ(glob("[0R]*/").value().paths, std::vector<std::string>({folder.path / "0/"}));
  for (const auto& [pattern, name] : {std::pair{"{0,1,2}/w.nc", "1/w.nc"},
                                      {"{0,1,2}/*.nc", "1/*.nc"},
                                      {"0/w*.{nc,nc4}", "0/w*.nc4"},
                                      {"0/{v,w}.nc", "0/v.nc"}})
    EXPECT_EQ(glob(pattern).value().missing, std::vector<std::string>({folder.path / name}));
  EXPECT_TRUE(glob("{0,2}/w*.nc").value().missing.empty());
  std::string nested = "{{0,2}";
  for (int more = 0; more < 24; ++more) nested += ",{0,2}";
  EXPECT_EQ(glob((nested + "}/w.nc").c_str()).value().paths, std::vector({a, b}));

  // A folder on a disk that is away, and one that cannot be opened, even by root.
  for (const char* target : {"unmounted/1", "1"}) {
    fs::create_directory_symlink(target, folder.path / "1");
    for (const char* pattern : {"*/w.nc", "*/w*.nc", "{0,1,2}/w*.nc"}) EXPECT_FALSE(glob(pattern)) << pattern;
    fs::remove(folder.path / "1");
  }
}

TEST_F(FileStore, TellsAMissingFileFromAChangedOne) {
  const Object pinned = pin(write("a", "0123"));
  fs::remove(pinned.path);
  EXPECT_EQ(read(pinned, 0, 1).error().kind, Error::Kind::unavailable);
  fs::last_write_time(write("a", "3210"), fs::file_time_type::clock::now() - 1h);
  EXPECT_EQ(read(pinned, 0, 1).error().kind, Error::Kind::failure);
}

TEST_F(FileStore, WaitsForAFileThatIsBeingRestored) {
  objects = make_objects({1h, 1h});
  const Object pinned = pin(write("a", "0123"));
  const auto time = fs::last_write_time(pinned.path);
  write("a", "01");
  EXPECT_EQ(read(pinned, 0, 1).error().kind, Error::Kind::unavailable);
  fs::last_write_time(write("a", "0123"), time + 1h);
  EXPECT_EQ(read(pinned, 0, 1).error().kind, Error::Kind::unavailable);
  fs::last_write_time(pinned.path, time);
  EXPECT_EQ(read(pinned, 0, 4), bytes("0123"));
  write("a", "01234");
  EXPECT_EQ(read(pinned, 0, 1).error().kind, Error::Kind::failure);
}

TEST_F(FileStore, EachRestorationHasItsOwnTime) {
  objects = make_objects({1ms, 1ms});
  const Object pinned = pin(write("a", "0123"));
  const fs::path whole = folder.path / "whole", part = write("part", "01");
  fs::rename(pinned.path, whole);
  for (int restoration = 0; restoration < 2; ++restoration) {
    fs::create_symlink(part, pinned.path);
    EXPECT_EQ(read(pinned, 0, 1).error().kind, Error::Kind::unavailable);
    fs::remove(pinned.path);
    fs::create_symlink(whole, pinned.path);
    EXPECT_EQ(read(pinned, 0, 4), bytes("0123"));
    fs::remove(pinned.path);
    std::this_thread::sleep_for(2ms);
  }
}

TEST_F(FileStore, AFileThatStaysShortHasChanged) {
  objects = make_objects({1ms, 1ms});
  const Object pinned = pin(write("a", "0123"));
  write("a", "01");
  EXPECT_EQ(read(pinned, 0, 1).error().kind, Error::Kind::unavailable);
  std::this_thread::sleep_for(2ms);
  EXPECT_EQ(read(pinned, 0, 1).error().kind, Error::Kind::failure);
}

}  // namespace
}  // namespace tidewright::platform
