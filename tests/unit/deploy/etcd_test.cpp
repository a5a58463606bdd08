// The registry and the warden, against three real members of etcd.
#include <spdlog/sinks/stdout_sinks.h>

#include <csignal>
#include <fstream>

#include "base/seal.hpp"
#include "deploy/etcd/database.hpp"
#include "deploy/etcd/warden.hpp"
#include "deploy/ports.hpp"
#include "platform/real/etcd/entries.hpp"
#include "unit/platform/support.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using namespace platform;

struct Etcd : testing::Test {
  Etcd() {
    const auto ports = claim_ports(6, folder.path).value();
    std::vector<ClusterFile::EtcdMember> addresses(3);
    for (std::size_t i = 0; i < 3; ++i)
      addresses[i] = {loopback(ports[i]), "localhost:" + std::to_string(ports[3 + i])};
    cluster = ClusterFile::create(folder.path / "cluster.toml", addresses, {}).value();
    for (std::size_t i = 0; i < 3; ++i)
      members.emplace_back(cluster, i, folder.path / std::to_string(i), true);
    registry = make_registry(loop, cluster);
    up();
  }
  ~Etcd() override { kill({0, 1, 2}); }

  void up() {
    const auto started = start_local_etcd(cluster, members, log);
    ASSERT_TRUE(started) << started.error().message;
  }
  void kill(std::initializer_list<std::size_t> victims) {
    for (const std::size_t i : victims) EXPECT_TRUE(Process::end({&members[i].process(), 1}, SIGKILL));
  }
  fs::path data(std::size_t i) { return members[i].process().data(); }

  template <class T>
  Result<T> await(auto call, auto argument) {
    std::optional<Result<T>> result;
    std::invoke(call, *registry, argument, [&](Result<T> answer) { result = std::move(answer); });
    EXPECT_TRUE(run_until(loop, [&] { return result.has_value(); }));
    return result.value();
  }
  // Through elections.
  template <class T>
  T insist(auto call, auto argument) {
    const auto deadline = std::chrono::steady_clock::now() + 120s;
    auto result = await<T>(call, argument);
    for (; !result && std::chrono::steady_clock::now() < deadline; result = await<T>(call, argument))
      run_for(loop, 50ms);
    return result.value();
  }
  std::vector<Registry::Entry> get(const std::string& prefix) {
    return insist<std::vector<Registry::Entry>>(&Registry::get, prefix);
  }
  Registry::Revision commit(const Registry::Transaction& transaction) {
    return insist<Registry::Revision>(&Registry::commit, transaction);
  }
  void put(const std::string& key) { commit({.put = {{key, bytes(key)}}}); }

  // As if no warden had looked at its entries yet.
  void start_unchecked(std::size_t i) {
    ASSERT_TRUE(members[i].start_on_own_disk());
    await_vote(i);
  }
  void await_vote(std::size_t i) {
    EtcdAdmin admin(loop, cluster);
    const auto deadline = std::chrono::steady_clock::now() + 120s;
    while (!admin.first_in_quorum({i})) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      run_for(loop, 50ms);
    }
  }
  // Puts all that the member has into its database.
  void flush(std::size_t i) {
    await_vote(i);
    ASSERT_TRUE(
        EtcdAdmin(loop, cluster).ask(i, "/v3/maintenance/defragment", EtcdAdmin::Json::object(), GiB));
  }
  // One bit of the last character, wherever the text stands in that member's database.
  void flip(std::size_t i, const std::string& text) {
    flush(i);
    kill({i});
    const std::string content = read_text(data(i) / "member/snap/db").value();
    ASSERT_NE(content.find(text), std::string::npos);
    std::fstream file(data(i) / "member/snap/db", std::ios::in | std::ios::out | std::ios::binary);
    for (auto at = content.find(text); at != std::string::npos; at = content.find(text, at + 1))
      file.seekp(std::streamoff(at + text.size() - 1)).put(char(text.back() ^ 1)).flush();
    start_unchecked(i);
  }
  void put_as_in_0_4_0(const std::string& key) {
    const EtcdAdmin::Json entry{{"key", to_base64(key)}, {"value", to_base64(sealed(bytes("old")))}};
    EtcdAdmin admin(loop, cluster);
    for (int tries = 0; !admin.ask(0, "/v3/kv/put", entry); ++tries) ASSERT_LT(tries, 20);
  }
  // The sound entries that one member has.
  std::vector<std::string> keys_at(std::size_t i, const std::string& prefix) {
    ClusterFile alone = cluster;
    alone.etcd = {cluster.etcd[i]};
    registry = make_registry(loop, alone);
    std::vector<std::string> keys;
    for (const auto& entry : get(prefix)) {
      if (!entry.damaged) keys.push_back(entry.key);
    }
    registry = make_registry(loop, cluster);
    return keys;
  }

  // Member 0 alone has the last acknowledged write: 2 missed it, and 1 is back with an old disk.
  void lay_the_trap() {
    put("early");
    kill({0, 1, 2});
    fs::copy(data(1), folder.path / "old", fs::copy_options::recursive);
    for (const std::size_t i : {0, 1}) ASSERT_TRUE(members[i].start_on_own_disk());
    put("late");
    kill({0, 1});
    fs::remove_all(data(1));
    fs::rename(folder.path / "old", data(1));
  }

  TemporaryFolder folder;
  spdlog::logger log{"warden", std::make_shared<spdlog::sinks::stdout_sink_st>()};
  ClusterFile cluster;
  std::vector<EtcdMember> members;
  EventLoop loop;
  std::unique_ptr<Registry> registry;
};

TEST_F(Etcd, TheRegistryComparesSwapsErasesAndPages) {
  put("a");
  const auto revision = get("a").at(0).revision;
  EXPECT_EQ(commit({.expect = {{"a", 0}}, .put = {{"a", {}}}}), 0);
  EXPECT_EQ(get("a").at(0).value, bytes("a"));
  commit({.expect = {{"a", revision}, {"b", 0}},
          .put = {{"a", {}}, {"b\xff", Bytes(MiB - 9, std::byte(0xfb))}}});
  EXPECT_EQ(get("a").at(0).value, Bytes());
  EXPECT_TRUE(get("b\xff").at(0).value == Bytes(MiB - 9, std::byte(0xfb)));

  for (int batch = 0; batch < 12; ++batch) {
    Registry::Transaction many;
    for (int i = 0; i < 100; ++i) many.put.emplace_back(fmt::format("n/{:04}", 100 * batch + i), bytes("xy"));
    commit(many);
  }
  const auto entries = get("n/");
  ASSERT_EQ(entries.size(), 1200u);
  for (int i = 0; i < 1200; ++i) ASSERT_EQ(entries[i].key, fmt::format("n/{:04}", i));
  commit({.erase_prefixes = {"n/", "b"}});
  EXPECT_EQ(get("").size(), 1u);
}

TEST_F(Etcd, AnyMemberMayDieAndRejoinsUnderANewName) {
  EtcdAdmin admin(loop, cluster);
  const auto seat_of = [&](std::size_t i) {
    const auto seats = admin.seats(i).value();
    return *std::ranges::find(seats, i, &Seat::member);
  };
  for (std::size_t i = 0; i < 3; ++i) {
    const Seat before = seat_of(i);
    kill({i});
    put("while " + std::to_string(i) + " was down");
    up();
    EXPECT_NE(seat_of(i).id, before.id);
    EXPECT_FALSE(seat_of(i).learner);
  }
  kill({0, 1});
  EXPECT_EQ(await<Registry::Revision>(&Registry::commit, Registry::Transaction{.put = {{"alone", {}}}})
                .error()
                .kind,
            Error::Kind::unavailable);
  up();
  EXPECT_EQ(get("while").size(), 3u);
}

TEST_F(Etcd, AClusterIsFoundedThoughOneMemberStartsLongBeforeTheOthers) {
  kill({0, 1, 2});
  for (const std::size_t i : {0, 1, 2}) fs::remove_all(data(i));
  ASSERT_TRUE(members[2].start_new_cluster(42));
  ASSERT_TRUE(run_until(loop, [&] { return members[2].sighting().log != LogEnd(); }));
  up();
}

TEST_F(Etcd, WithoutTheWardenAnOldDiskLosesAnAcknowledgedWrite) {
  lay_the_trap();
  for (const std::size_t i : {1, 2}) ASSERT_TRUE(members[i].start_on_own_disk());
  EXPECT_EQ(get("early").size(), 1u);
  EXPECT_EQ(get("late").size(), 0u);
}

TEST_F(Etcd, TheWardenKeepsItFromAnOldDisk) {
  lay_the_trap();
  EXPECT_GT(members[0].sighting().log, members[2].sighting().log);
  up();
  kill({0});
  EXPECT_EQ(get("late").size(), 1u);
}

TEST_F(Etcd, TheWardenKeepsItFromAnEmptyDiskBesideAMemberThatIsBehind) {
  lay_the_trap();
  fs::remove_all(data(1));
  ASSERT_TRUE(members[2].start_on_own_disk());
  up();
  kill({0});
  EXPECT_EQ(get("late").size(), 1u);
}

TEST_F(Etcd, AMemberThatCannotStartOnItsDiskIsRefilled) {
  kill({2});
  put("late");
  kill({0, 1});
  std::ofstream(data(0) / "member/snap/db") << std::string(64 * KiB, 'x');
  up();
  kill({1});
  EXPECT_EQ(get("late").size(), 1u);
}

TEST_F(Etcd, AFlippedBitInOneDatabaseIsNeverRead) {
  const std::string value = "a value that is easy to find";
  commit({.put = {{"key", bytes(value)}}});
  const fs::path database = data(0) / "member/snap/db";
  ASSERT_TRUE(run_until(loop, [&] { return read_text(database)->find(value) != std::string::npos; }));
  // Once a later write is in the file too, the first is there for good.
  put("a later write");
  ASSERT_TRUE(
      run_until(loop, [&] { return read_text(database)->find("a later write") != std::string::npos; }));
  kill({0});
  const std::string content = read_text(database).value();
  std::fstream file(database, std::ios::in | std::ios::out | std::ios::binary);
  for (auto at = content.find(value); at != std::string::npos; at = content.find(value, at + 1)) {
    file.seekp(std::streamoff(at)).put('A').flush();
  }

  ClusterFile only_the_damaged = cluster;
  only_the_damaged.etcd.resize(1);
  registry = make_registry(loop, only_the_damaged);
  start_unchecked(0);
  const auto read = get("key");
  ASSERT_EQ(read.size(), 1u);
  EXPECT_TRUE(read.front().damaged);
  EXPECT_TRUE(read.front().value.empty());
  for (int fresh_start = 0; fresh_start < 20; ++fresh_start) {
    registry = make_registry(loop, cluster);
    EXPECT_EQ(get("key").at(0).value, bytes(value));
  }
}

TEST_F(Etcd, AFlippedBitInAKeyNeitherHidesAnEntryNorInventsOne) {
  const std::vector<std::string> keys{"jobs/moved-out", "jobs/moved-within", "jobs/old"};
  commit({.put = {{keys[0], {}}, {keys[1], {}}}});
  put_as_in_0_4_0(keys[2]);
  for (const char* harmed : {"jobs/moved-within", "jobs/"}) {
    flip(0, harmed);
    for (int fresh_start = 0; fresh_start < 20; ++fresh_start) {
      registry = make_registry(loop, cluster);
      std::vector<std::string> found;
      for (const auto& entry : get("jobs/")) found.push_back(entry.key);
      EXPECT_EQ(found, keys);
    }
  }
  up();
  EXPECT_EQ(keys_at(0, "job"), keys);
}

TEST_F(Etcd, AnEntryOf040WhoseKeyIsFlippedIsOutvoted) {
  put_as_in_0_4_0("jobs/old");
  flip(1, "jobs/old");
  up();
  EXPECT_EQ(keys_at(1, "jobs/"), std::vector<std::string>{"jobs/old"});
}

TEST_F(Etcd, MembersThatAreEachDamagedElsewhereMendEachOther) {
  for (std::size_t i = 0; i < 3; ++i)
    commit({.put = {{std::to_string(i), bytes(fmt::format("value {}.", i))}}});
  for (std::size_t i = 0; i < 3; ++i) flip(i, fmt::format("value {}.", i));
  up();
  for (std::size_t i = 0; i < 3; ++i) EXPECT_EQ(keys_at(i, "").size(), 3u);
}

TEST_F(Etcd, OldDataMendsACopyThatIsDamagedAndOutlastsIt) {
  commit({.put = {{"key", bytes("a value")}, {"moved", bytes("another")}}});
  flush(2);
  kill({2});
  fs::copy(data(2), members[2].old_data(), fs::copy_options::recursive);
  start_unchecked(2);
  commit({.put = {{"late", bytes("too new")}}});
  for (std::size_t i = 0; i < 3; ++i) {
    for (const char* text : {"a value", "moved", "too new"}) flip(i, text);
  }
  up();
  EXPECT_EQ(keys_at(0, ""), (std::vector<std::string>{"key", "moved"}));
  EXPECT_TRUE(members[2].has_old_data());
  put("late");
  up();
  EXPECT_FALSE(members[2].has_old_data());
}

TEST_F(Etcd, OldDataOutlastsCopiesThatWereNeverChecked) {
  put("key");
  flush(2);
  kill({2});
  fs::copy(data(2), members[2].old_data(), fs::copy_options::recursive);
  std::ofstream(members[2].old_data() / "mark") << "the last that was checked";
  start_unchecked(2);
  put("late");
  kill({2});
  EtcdAdmin admin(loop, cluster);
  Rejoiner rejoiner(admin, log);
  const auto deadline = std::chrono::steady_clock::now() + 120s;
  while (!rejoiner.rejoin(members[2], 0)) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    run_for(loop, 50ms);
  }
  const auto is_marked = [](const fs::path& old) { return fs::exists(old / "mark"); };
  EXPECT_TRUE(std::ranges::any_of(members[2].all_old_data(), is_marked));
  up();
  EXPECT_FALSE(members[2].has_old_data());
}

TEST_F(Etcd, EveryFlipInAnEntrysRevisionsIsFoundInTheFileAndASoundFilePasses) {
  for (int batch = 0; batch < 5; ++batch) {
    Registry::Transaction many;
    for (int i = 0; i < 100; ++i) many.put.emplace_back(fmt::format("n/{}/{}", batch, i), Bytes(i * i));
    commit(many);
  }
  commit({.erase_prefixes = {"n/1"}});
  const std::string key = "an entry that is easy to find";
  commit({.put = {{key, {}}, {"z", {}}}});
  flush(0);
  kill({0});
  const std::uint64_t index = 1 << 20;
  EXPECT_FALSE(Database::read(data(0), index).malformed);
  EXPECT_TRUE(Database::read(data(0), 1).malformed);
  const fs::path database = data(0) / "member/snap/db";
  const std::string content = read_text(database).value();
  std::fstream file(database, std::ios::in | std::ios::out | std::ios::binary);
  const auto write = [&](std::ptrdiff_t offset, int mask) {
    for (auto at = content.find(key); at != std::string::npos; at = content.find(key, at + 1))
      file.seekp(std::streamoff(at + offset)).put(char(content[at + offset] ^ mask)).flush();
  };
  // The two ends of the revision under which it is filed, its place in that, and the one that it names.
  for (const std::ptrdiff_t offset :
       {std::ptrdiff_t{-19}, std::ptrdiff_t{-12}, std::ptrdiff_t{-9}, std::ssize(key) + 3}) {
    for (int bit = 0; bit < 8; ++bit) {
      write(offset, 1 << bit);
      EXPECT_TRUE(Database::read(data(0), index).malformed) << offset << " " << bit;
    }
    write(offset, 0);
  }
  EXPECT_FALSE(Database::read(data(0), index).malformed);
  fs::resize_file(database, 64 * KiB);
  EXPECT_TRUE(Database::read(data(0), index).malformed);
}

TEST_F(Etcd, AFolderOf040FromAnotherFoundingIsKeptIfItsTermShowsIt) {
  const auto found_as_0_4_0_did = [&] {
    kill({0, 1, 2});
    for (EtcdMember& member : members) fs::remove_all(member.process().data());
    for (EtcdMember& member : members) ASSERT_TRUE(member.start_new_cluster(0));
    up();
  };
  found_as_0_4_0_did();
  while (members[0].sighting().log.term < 12) {
    EtcdAdmin admin(loop, cluster);
    for (const Seat& to : admin.seats(0).value_or(std::vector<Seat>())) {
      for (std::size_t i = 0; i < 3; ++i) std::ignore = admin.move_lead(i, to);
    }
  }
  kill({0});
  fs::remove(data(0) / "label");
  fs::rename(data(0), folder.path / "true");
  found_as_0_4_0_did();
  kill({0});
  fs::remove_all(data(0));
  fs::rename(folder.path / "true", data(0));
  Warden warden(loop, cluster, members, log);
  EtcdAdmin admin(loop, cluster);
  const auto tend = [&]() -> Result<> {
    const auto through = admin.first_in_quorum(admin.everyone());
    if (!through) return unavailable("only with a quorum");
    return warden.tend_through(*through);
  };
  Result<> tended = tend();
  for (int tries = 0; !tended && tended.error().kind == Error::Kind::unavailable; tended = tend()) {
    ASSERT_LT(++tries, 2000);
    run_for(loop, 50ms);
  }
  ASSERT_FALSE(tended);
  EXPECT_EQ(tended.error().kind, Error::Kind::bad_input);
  EXPECT_GE(members[0].sighting().log.term, 12u);
}

TEST_F(Etcd, ACopyThatWasCutShortDoesNotHideTheOldData) {
  put("key");
  // Two members are enough for a write, and one may apply an entry before it has logged it.
  const LogEnd written = std::max(members[1].sighting().log, members[2].sighting().log);
  ASSERT_TRUE(run_until(loop, [&] { return members[0].sighting().log >= written; }));
  kill({0, 1, 2});
  fs::rename(data(0), folder.path / "0/data.old");
  for (const std::size_t i : {1, 2}) fs::remove_all(data(i));
  up();
  EXPECT_EQ(get("key").size(), 1u);
}

TEST_F(Etcd, AFileThatIsMostlyUnusedIsShrunk) {
  for (int i = 0; i < 80; ++i) commit({.put = {{"big", Bytes(MiB - 9)}}});
  const auto revision = commit({.erase_prefixes = {"big"}});
  const EtcdAdmin::Json compaction{{"revision", std::to_string(revision)}, {"physical", true}};
  for (int tries = 0; database_bytes_in(data(0)) > 16 * MiB; ++tries) {
    ASSERT_LT(tries, 100);
    // An election may swallow it, and it is refused once it has been done.
    std::ignore = EtcdAdmin(loop, cluster).ask(0, "/v3/kv/compaction", compaction, GiB);
    put("freed pages are counted at a later write");
    run_for(loop, 200ms);
    up();
  }
}

TEST_F(Etcd, ALogIsReadAcrossSegments) {
  kill({2});
  for (int i = 0; i < 70; ++i) commit({.put = {{"big", Bytes(MiB - 9)}}});
  up();
  kill({0, 1, 2});
  for (EtcdMember& member : members) EXPECT_GT(member.sighting().log.index, 70u);
  up();
  EXPECT_EQ(get("big").size(), 1u);
}

}  // namespace
}  // namespace tidewright::deploy
