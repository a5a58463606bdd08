#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "dataset/dataset.hpp"
#include "dataset/describe.hpp"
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
    for (const char* chunk : {"u/c/0/0/0", "u/c/1/0/0"}) put_floats(chunk, {1, 2, 3, 4});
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
  EXPECT_EQ(identity_of(submit()), identity_of(field_));
  rewrite_chunk(-5s);
  EXPECT_EQ(first_u_at(1).error().kind, Error::Kind::failure);
  EXPECT_NE(identity_of(submit(), {0, 1}), identity_of(field_, {0, 1}));
}

TEST_F(Zarr, ChangedMetadataFailsTheJob) {
  define("u", "[3, 2, 2]", "[1, 2, 2]", R"(["time", "y", "x"])", "knots");
  EXPECT_EQ(first_u_at(1).error().kind, Error::Kind::failure);
}

TEST_F(Zarr, AStoreAtAUrlIsRefusedIfAChangeCouldGoUnnoticed) {
  const zarr::Storage storage{.order = {0, 1, 2}, .key_prefix = "c", .key_separator = '/'};
  const zarr::ObjectGrid grid{"http://127.0.0.1:1/u", storage, {3, 1, 1}};
  const auto pin = zarr::Pin::make(*objects_, grid, {.pin_bytes_max = 47}, 0);
  ASSERT_FALSE(pin);
  EXPECT_NE(pin.error().message.find("noticed in only 2"), std::string::npos);
}

TEST_F(Zarr, APinWithLittleRoomStillTellsLossAndRewriting) {
  const zarr::Storage storage{.order = {0, 1, 2}, .key_prefix = "c", .key_separator = '/'};
  const zarr::ObjectGrid grid{folder_ / "u", storage, {3, 1, 1}};
  for (const std::size_t bytes : {0, 3}) {
    put_floats("u/c/1/0/0", {1, 2, 3, 4});
    const zarr::Pin pin = zarr::Pin::make(*objects_, grid, {.pin_bytes_max = bytes}, 0).value();
    EXPECT_TRUE(pin.find(*objects_, grid, {1, 0, 0}).value());
    EXPECT_FALSE(pin.find(*objects_, grid, {2, 0, 0}).value());
    rewrite_chunk(5s);
    EXPECT_FALSE(pin.find(*objects_, grid, {1, 0, 0}));
    fs::remove(folder_ / "u/c/1/0/0");
    EXPECT_FALSE(pin.find(*objects_, grid, {1, 0, 0}));
  }
}

}  // namespace
}  // namespace tidewright::dataset
