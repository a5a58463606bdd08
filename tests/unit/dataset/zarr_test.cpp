#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/schema.hpp"
#include "dataset/dataset.hpp"
#include "dataset/describe.hpp"
#include "dataset/pieces/pieces.hpp"
#include "dataset/zarr/pin.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::dataset {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Three snapshots of 2 by 2 points, in a chunk each. The last of u was never written, so it is all 7.
class Zarr : public testing::Test {
 protected:
  Zarr() {
    std::string name = testing::TempDir() + "zarr-XXXXXX";
    folder_ = ::mkdtemp(name.data());
    put("zarr.json", R"({"node_type": "group"})");
    define("time", "[3]", "[3]", R"(["time"])", "seconds since 1970-01-01");
    put_floats("time/c/0", {0, 1, 2});
    for (const std::string axis : {"x", "y"}) {
      define(axis, "[2]", "[2]", "[\"" + axis + "\"]", "m");
      put_floats(axis + "/c/0", {0, 1});
    }
    for (const std::string wind : {"u", "v"})
      define(wind, "[3, 2, 2]", "[1, 2, 2]", R"(["time", "y", "x"])", "m/s");
    for (const char* chunk : {"u/c/0/0/0", "u/c/1/0/0", "v/c/2/0/0"}) put_floats(chunk, {1, 2, 3, 4});
    field_ = submit();
  }
  ~Zarr() override { fs::remove_all(folder_); }

  field::Description submit() const {
    return describe(*objects_, {.patterns = {folder_}, .wind = {"u", "v"}, .format = field::Format::zarr})
        .value();
  }

  void put(const std::string& key, std::string_view text) const {
    fs::create_directories((folder_ / key).parent_path());
    std::ofstream(folder_ / key) << text;
  }
  void put_floats(const std::string& key, const std::vector<float>& values) const {
    put(key, {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(float)});
  }
  void define(const std::string& name, const char* shape, const char* chunk, const std::string& dimensions,
              const char* units) const {
    put(name + "/zarr.json", fmt::format(R"({{"node_type": "array", "data_type": "float32", "shape": {},
        "chunk_grid": {{"name": "regular", "configuration": {{"chunk_shape": {}}}}}, "fill_value": 7,
        "chunk_key_encoding": {{"name": "default"}}, "codecs": [{{"name": "bytes"}}], "dimension_names": {},
        "attributes": {{"units": "{}", "valid_max": Infinity}}}})",
                                         shape, chunk, dimensions, units));
  }
  void rewrite_chunk(std::chrono::seconds later) const {
    const auto before = fs::last_write_time(folder_ / "u/c/1/0/0");
    put_floats("u/c/1/0/0", {5, 5, 5, 5});
    fs::last_write_time(folder_ / "u/c/1/0/0", before + later);
  }

  Result<float> first_u_at(std::uint32_t snapshot) const {
    Pages pages;
    const field::SlabKey key{0, snapshot};
    return Dataset(std::make_shared<field::Description>(field_))
        .read(*objects_, {&key, 1}, pages)
        .map([](const auto& slabs) { return *slabs[0]->values; });
  }

  fs::path folder_;
  std::unique_ptr<platform::Objects> objects_ = platform::make_objects();
  field::Description field_;
};

TEST_F(Zarr, AChunkThatGoesAfterSubmitIsAwayAndNeverFill) {
  fs::rename(folder_ / "u/c/1", folder_ / "away");
  EXPECT_EQ(first_u_at(2), 7);
  EXPECT_EQ(first_u_at(1).error().kind, Error::Kind::unavailable);
  EXPECT_NE(first_u_at(1).error().message.find("u/c/1/0/0"), std::string::npos);
  fs::rename(folder_ / "away", folder_ / "u/c/1");
  EXPECT_EQ(first_u_at(1), 1);
}

TEST_F(Zarr, AChunkThatComesAfterSubmitIsNotSeen) {
  put_floats("u/c/2/0/0", {1, 2, 3, 4});
  EXPECT_EQ(first_u_at(2), 7);
}

TEST_F(Zarr, AChangedChunkFailsTheJobAndMakesAnotherDataset) {
  const auto untimed = [](field::Description field) {
    field.files.files[0].object.sighting.reset();
    return identity_of(field);
  };
  EXPECT_EQ(untimed(submit()), untimed(field_));
  rewrite_chunk(-5s);
  EXPECT_EQ(first_u_at(1).error().kind, Error::Kind::failure);
  EXPECT_NE(identity_of(submit(), {0, 1}), identity_of(field_, {0, 1}));
}

TEST_F(Zarr, ChangedMetadataFailsTheJob) {
  define("u", "[3, 2, 2]", "[1, 2, 2]", R"(["time", "y", "x"])", "knots");
  EXPECT_EQ(first_u_at(1).error().kind, Error::Kind::failure);
}

TEST_F(Zarr, ADocumentThatIsOnItsWayBackIsAway) {
  fs::copy_file(folder_ / "u/zarr.json", folder_ / "kept");
  for (const char* part : {"", R"({"node_type": "arr)"}) {
    put("u/zarr.json", part);
    EXPECT_EQ(first_u_at(1).error().kind, Error::Kind::unavailable);
  }
  fs::rename(folder_ / "kept", folder_ / "u/zarr.json");
  EXPECT_EQ(first_u_at(1), 1);
}

TEST_F(Zarr, ADanglingLinkIsNotAnAbsentChunk) {
  fs::create_directory_symlink(folder_ / "unmounted", folder_ / "u/c/2");
  EXPECT_FALSE(
      describe(*objects_, {.patterns = {folder_}, .wind = {"u", "v"}, .format = field::Format::zarr}));
}

TEST_F(Zarr, APinWithLittleRoomStillTellsLossAndRewriting) {
  const zarr::Storage storage{.order = {0, 1, 2}, .key_prefix = "c", .key_separator = '/'};
  const zarr::ObjectGrid grid{folder_ / "u", storage, {3, 1, 1}};
  for (const std::size_t bytes : {0, 33}) {
    put_floats("u/c/1/0/0", {1, 2, 3, 4});
    const Bytes pin = schema::encode(zarr::Pin::make(*objects_, grid, {.pin_bytes_max = bytes}, 0).value());
    const auto find = [&](std::uint64_t time) {
      return schema::decode<zarr::Pin>(pin)->find(*objects_, grid, {time, 0, 0});
    };
    EXPECT_TRUE(find(1).value());
    EXPECT_FALSE(find(2).value());
    rewrite_chunk(-5s);
    EXPECT_EQ(find(1).error().kind, Error::Kind::failure);
    rewrite_chunk(15s);
    EXPECT_EQ(find(1).error().kind, Error::Kind::unavailable);
    fs::remove(folder_ / "u/c/1/0/0");
    EXPECT_EQ(find(1).error().kind, Error::Kind::unavailable);
  }
}

// Stamps alone, as a server with or without listings gives them.
struct Bucket : platform::Objects {
  Result<std::optional<platform::Object>> stat(const std::string& path) override {
    ++requests;
    if (!stamps.contains(path)) return std::nullopt;
    return platform::Object{path, 1, stamps.at(path)};
  }
  Result<std::vector<platform::Object>> list(const std::string& prefix) override {
    if (!lists) return Objects::list(prefix);
    std::vector<platform::Object> all;
    for (auto at = stamps.lower_bound(prefix); at != stamps.end() && at->first.starts_with(prefix); ++at)
      all.push_back({at->first, 1, at->second});
    requests += 1 + all.size() / 1000;
    return all;
  }
  Result<platform::Globbed> glob(const std::string&) override { return {}; }
  Result<> read(const platform::Object&, std::uint64_t, std::span<std::byte>) override { return {}; }

  bool lists = false;
  std::map<std::string, std::int64_t> stamps;
  std::atomic<std::size_t> requests = 0;
};

class LargeStoreAtAUrl : public testing::TestWithParam<std::tuple<bool, int>> {};

TEST_P(LargeStoreAtAUrl, EveryChangeAndLossIsNoticed) {
  Bucket bucket;
  bucket.lists = std::get<bool>(GetParam());
  const zarr::Storage storages[] = {{.order = {0, 1, 2}},
                                    {.order = {2, 1, 0}},
                                    {.order = {0, 1, 2}, .key_prefix = "c", .key_separator = '/'}};
  const zarr::ObjectGrid grid{"s3://b/a.zarr/u", storages[std::get<int>(GetParam())], {12, 21, 30}};
  const std::uint64_t count = values_in(grid.places);
  const auto place = [&](std::uint64_t number) { return place_of(number, grid.places); };
  for (std::uint64_t number = 0; number < count; ++number)
    if (number % 7 != 0) bucket.stamps[grid.path_of(place(number))] = static_cast<std::int64_t>(number);
  const Bytes stored = schema::encode(zarr::Pin::make(bucket, grid, {.pin_bytes_max = 1000}, 0).value());
  EXPECT_LT(stored.size(), 1100);

  bucket.requests = 0;
  const zarr::Pin pin = schema::decode<zarr::Pin>(stored).value();
  for (std::uint64_t number = 0; number < count; ++number) {
    const zarr::Pin::Found found = pin.find(bucket, grid, place(number)).value();
    ASSERT_EQ(found ? found->stamp : 0, number % 7 != 0 ? number : 0);
  }
  EXPECT_LE(bucket.requests, bucket.lists && grid.storage.order[0] == 0 ? count / 10 : count);

  for (std::uint64_t number = 1; number < count; number += 700) {
    const std::string path = grid.path_of(place(number));
    const auto error = [&] {
      return schema::decode<zarr::Pin>(stored)->find(bucket, grid, place(number)).error();
    };
    --bucket.stamps.at(path);
    EXPECT_EQ(error().kind, Error::Kind::failure);
    bucket.stamps.erase(path);
    EXPECT_EQ(error().kind, Error::Kind::unavailable);
    bucket.stamps[path] = static_cast<std::int64_t>(number);
  }
}

INSTANTIATE_TEST_SUITE_P(Zarr, LargeStoreAtAUrl, testing::Combine(testing::Bool(), testing::Range(0, 3)));

}  // namespace
}  // namespace tidewright::dataset
