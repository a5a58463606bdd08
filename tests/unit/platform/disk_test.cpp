#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "support.hpp"

namespace tidewright::platform {
namespace {

struct RealDisk : testing::Test {
  template <class T = void>
  Result<T> await(auto call, auto... arguments) {
    std::optional<Result<T>> result;
    std::invoke(call, *disk, arguments..., [&](Result<T> answer) { result = std::move(answer); });
    EXPECT_TRUE(run_until(loop, [&] { return result.has_value(); }));
    return result.value();
  }
  Result<> append(const std::string& name, std::string_view text) {
    return await(&Disk::append, name, SharedView(bytes(text)));
  }

  EventLoop loop;
  TemporaryFolder temporary;
  std::filesystem::path folder = temporary.path / "new/data";
  std::unique_ptr<Disk> disk = make_disk(loop, folder).value();
};

TEST_F(RealDisk, AppendsReadsListsAndRemoves) {
  ASSERT_TRUE(append("log", "tide") && append("log", "wright") && await(&Disk::sync, "log"));
  EXPECT_EQ(await<Bytes>(&Disk::read, "log", 2, GiB).value(), bytes("dewright"));
  EXPECT_EQ(await<Bytes>(&Disk::read, "log", 99, 1).value(), Bytes());
  std::filesystem::create_directory(folder / "etcd");
  const auto files = await<std::vector<Disk::File>>(&Disk::list).value();
  ASSERT_EQ(files.size(), 1u);
  EXPECT_EQ(files[0].size, 10u);
  ASSERT_TRUE(await(&Disk::remove, "log"));
  EXPECT_FALSE(await<Bytes>(&Disk::read, "log", 0, 1));
}

TEST_F(RealDisk, ASmallFileThatRefusedAnAppendTakesTheNextInAnotherPlace) {
  ASSERT_TRUE(append("deed", "tide") && await(&Disk::sync, "deed"));
  std::ifstream bad_place(folder / "deed");
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit tight{4, limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &tight);
  const Result<> refused = append("deed", "wright");
  ::setrlimit(RLIMIT_FSIZE, &limit);
  ASSERT_FALSE(refused);
  ASSERT_TRUE(append("deed", "wright") && await(&Disk::sync, "deed"));
  EXPECT_EQ(await<Bytes>(&Disk::read, "deed", 0, GiB).value(), bytes("tidewright"));
  EXPECT_EQ(std::string(std::istreambuf_iterator<char>(bad_place), {}), "tide");
}

TEST_F(RealDisk, LargeAppendsLieEndToEndWhereverTheyBeginAndEnd) {
  std::string all;
  for (const std::size_t size :
       {MiB, std::size_t{16}, 3 * MiB + 5, 512 * KiB + 4075, 2 * MiB + 1, std::size_t{7}}) {
    std::string piece;
    while (piece.size() < size) piece += std::to_string(all.size() + piece.size());
    piece.resize(size);
    ASSERT_TRUE(append("log", piece));
    all += piece;
    ASSERT_TRUE(await<Bytes>(&Disk::read, "log", 0, GiB).value() == bytes(all));
  }
  ASSERT_TRUE(await(&Disk::sync, "log"));
  disk->uncache("log", 0, all.size());
  EXPECT_TRUE(await<Bytes>(&Disk::read, "log", 0, GiB).value() == bytes(all));
}

TEST_F(RealDisk, AnInspectionSeesJustItsBytesWhereverTheyBeginAndEnd) {
  std::string all;
  while (all.size() < MiB) all += std::to_string(all.size());
  ASSERT_TRUE(append("log", all) && await(&Disk::sync, "log") && append("log", "mark"));
  all += "mark";
  for (const std::size_t offset :
       {std::size_t{0}, std::size_t{4095}, MiB - 4096, all.size(), all.size() + 9, 2 * MiB})
    for (const std::size_t size : {std::size_t{1}, 4 * KiB, 600 * KiB + 1, 2 * MiB}) {
      std::optional<Bytes> seen;
      ASSERT_TRUE(await(&Disk::inspect, "log", offset, size,
                        [&](ByteView given) { seen.emplace(given.begin(), given.end()); }));
      EXPECT_TRUE(seen == bytes(all.substr(std::min(offset, all.size()), size))) << offset << " " << size;
    }
  EXPECT_FALSE(await(&Disk::inspect, "none", 0, 1, [](ByteView) { ADD_FAILURE(); }));
}

TEST_F(RealDisk, FilesThatEndUnsyncedDoNotAllStayOpen) {
  const auto descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto before = descriptors();
  for (int file = 0; file < 100; ++file) ASSERT_TRUE(append(std::to_string(file), "tide"));
  EXPECT_LE(descriptors() - before, 40);
  ASSERT_TRUE(append("0", "wright") && await(&Disk::sync, "0"));
  EXPECT_EQ(await<Bytes>(&Disk::read, "0", 0, GiB).value(), bytes("tidewright"));
}

TEST_F(RealDisk, ALinkThatLeadsNowhereHidesNoFile) {
  ASSERT_TRUE(append("log", "tide"));
  std::filesystem::create_symlink("purged/cache", folder / "cache");
  std::filesystem::create_symlink("round", folder / "round");
  const auto files = await<std::vector<Disk::File>>(&Disk::list);
  ASSERT_TRUE(files);
  EXPECT_EQ(files->size(), 1u);
}

TEST_F(RealDisk, ReadsNoFileOfAnotherUser) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can give a file to another user";
  std::ofstream(folder / "planted") << "tide";
  ASSERT_EQ(::chown((folder / "planted").c_str(), 61001, 61001), 0);
  EXPECT_FALSE(await<Bytes>(&Disk::read, "planted", 0, 4));
}

TEST_F(RealDisk, APipeHoldsNothingUp) {
  ASSERT_EQ(::mkfifo((folder / "pipe").c_str(), 0666), 0);
  EXPECT_FALSE(append("pipe", "tide"));
  EXPECT_EQ(await<Bytes>(&Disk::read, "pipe", 0, 4).value_or(Bytes()), Bytes());
  EXPECT_TRUE(append("log", "tide"));
}

TEST_F(RealDisk, DoesNotCallAFileDurableThatWasRemovedBehindItsBack) {
  ASSERT_TRUE(append("log", "tide"));
  std::filesystem::remove(folder / "log");
  ASSERT_TRUE(append("log", "wright"));
  EXPECT_FALSE(await(&Disk::sync, "log"));
}

TEST_F(RealDisk, ASyncFailsOnceIfTheFileWasCutShortHoweverLongAgoItWasUsed) {
  ASSERT_TRUE(append("log", "tide") && await(&Disk::sync, "log"));
  for (int other = 0; other < 40; ++other) ASSERT_TRUE(append(std::to_string(other), "x"));
  std::filesystem::resize_file(folder / "log", 2);
  ASSERT_TRUE(append("log", "wright"));
  EXPECT_FALSE(await(&Disk::sync, "log"));
  EXPECT_TRUE(await(&Disk::sync, "log"));
}

TEST_F(RealDisk, AFolderHasOneUser) {
  EXPECT_FALSE(make_disk(loop, folder));
  disk.reset();
  EXPECT_TRUE(make_disk(loop, folder));
}

TEST(ClusterFile, IsPrivateAndComesBackAsWritten) {
  const TemporaryFolder folder;
  const auto path = folder.path / "cluster.toml";
  const auto made =
      ClusterFile::create(path, {{"a:2", "a:3", "a:1"}, {"[::1]:2", "[::1]:3"}}, {"a:1", "b:1"}).value();
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  const auto loaded = ClusterFile::load(path).value();
  EXPECT_EQ(loaded.etcd.at(0).node, "a:1");
  EXPECT_EQ(loaded.etcd.at(1).peer, "[::1]:3");
  EXPECT_EQ(loaded.contacts, made.contacts);
  EXPECT_EQ(loaded.credentials.key, made.credentials.key);

  const std::string text = read_text(path).value();
  for (const std::size_t cut :
       {std::size_t(0), text.find("[credentials]"), text.find("private_key"), text.size() - 9}) {
    ASSERT_TRUE(write_private(path, text.substr(0, cut)));
    EXPECT_EQ(ClusterFile::load(path).error().kind, Error::Kind::bad_input);
  }
}

TEST(ClusterFile, AnEditedPairIsCheckedInFull) {
  const TemporaryFolder folder;
  const auto path = folder.path / "cluster.toml";
  const Credentials own = ClusterFile::create(path, {{"a:2", "a:3"}}, {}).value().credentials;
  const Credentials other = Credentials::draw({"a"});
  const auto replace = [&](const std::string& from, const std::string& to) {
    std::string text = read_text(path).value();
    ASSERT_TRUE(write_private(path, text.replace(text.find(from), from.size(), to)));
  };
  replace(own.private_key, other.private_key);
  EXPECT_EQ(ClusterFile::load(path).error().kind, Error::Kind::bad_input);
  replace(own.certificate, other.certificate);
  EXPECT_TRUE(ClusterFile::load(path));
}

}  // namespace
}  // namespace tidewright::platform
