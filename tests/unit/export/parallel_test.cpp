#include <fstream>

#include "base/wire.hpp"
#include "export/dealer.hpp"
#include "export/scribe.hpp"
#include "fixture.hpp"

namespace tidewright::exports {
namespace {

using namespace std::chrono_literals;
using platform::Peer;

// Peer 0 is the client. Frames wait until the test delivers them.
struct Wires final : platform::Clock {
  struct End final : platform::Network {
    End(Wires& all, Peer number) : wires(all), self(number) {}
    void listen(platform::Channel, Receiver& listener) override { receiver = &listener; }
    Peer peer(std::string_view address) override { return std::stoi(std::string(address)); }
    bool send(Peer to, platform::Channel, Bytes frame) override {
      wires.frames.emplace_back(self, to, std::move(frame));
      return true;
    }
    std::size_t queued_bytes(Peer) const override { return 0; }
    bool heard_from(Peer) override { return false; }
    std::uint64_t frames_sent() const override { return 0; }
    std::uint64_t bytes_sent() const override { return 0; }

    Wires& wires;
    Peer self;
    Receiver* receiver = nullptr;
  };

  void run_for(platform::Duration duration) {
    for (const auto& [from, to, frame] : std::exchange(frames, {})) {
      if (ends[to].receiver != nullptr) ends[to].receiver->on_frame(from, frame);
    }
    time += duration;
    std::this_thread::sleep_for(1ms);  // scribes have real threads
  }
  platform::Instant now() const override { return time; }
  double calendar_seconds() const override { return 0; }
  std::unique_ptr<platform::Alarm> alarm(std::function<void()>) override { return nullptr; }

  std::array<End, 4> ends{End(*this, 0), End(*this, 1), End(*this, 2), End(*this, 3)};
  std::vector<std::tuple<Peer, Peer, Bytes>> frames;
  platform::Instant time;
};

class Parallel : public Export {
 protected:
  Scribe::Opener healthy() {
    return [this](JobId) { return Scribe::Readable{job, source_with()}; };
  }
  static Result<Scribe::Readable> broken(JobId) { return failure("the disk is full"); }

  Result<job::Digest> in_parallel() {
    const Scribes scribes{7, {"1", "2", "3"}, wires, wires.ends[0], [&](auto time) { wires.run_for(time); }};
    return write_in_parallel(job, scribes, {folder / "parallel.zarr", range});
  }

  void expect_same_as_serial(const Result<job::Digest>& digest) {
    ASSERT_TRUE(digest) << digest.error().message;
    EXPECT_EQ(*digest, to("serial.zarr").value());
    const auto bytes = [](const fs::path& path) {
      std::ifstream file(path);
      return std::string(std::istreambuf_iterator<char>(file), {});
    };
    for (const auto& file : fs::directory_iterator(folder / "serial.zarr/x")) {
      EXPECT_EQ(bytes(file), bytes(folder / "parallel.zarr/x" / file.path().filename())) << file;
    }
  }

  Wires wires;
};

TEST_F(Parallel, OutlastsADeadNodeAndAFailingOne) {
  const Scribe second(wires.ends[2], broken), third(wires.ends[3], healthy());
  expect_same_as_serial(in_parallel());
}

TEST_F(Parallel, OutlastsANodeThatAnswersButHangs) {
  std::promise<void> release;
  const Scribe first(wires.ends[1], [&](JobId id) {
    release.get_future().wait();
    return healthy()(id);
  });
  const Scribe second(wires.ends[2], healthy()), third(wires.ends[3], healthy());
  expect_same_as_serial(in_parallel());
  release.set_value();
}

// Its one scribe hangs in every part of job 1.
class BesideHungExports : public Parallel {
 protected:
  void TearDown() override { release_.set_value(); }

  void hang(const std::string& store) {
    for (const int before = hung_; hung_ == before; wires.run_for(0s))
      wires.ends[0].send(1, platform::Channel::exports, wire::encode(Part{.job = 1, .store = made(store)}));
  }

 private:
  fs::path made(const std::string& store) const {
    fs::create_directories(folder / store);
    return folder / store;
  }

  std::promise<void> release_;
  const std::shared_future<void> released_ = release_.get_future();
  std::atomic<int> hung_ = 0;
  Scribe scribe_{wires.ends[1],
                 [this](JobId id) {
                   if (id != 1) return healthy()(id);
                   ++hung_;
                   released_.wait();
                   return broken(id);
                 },
                 10ms};
};

TEST_F(BesideHungExports, AnotherIsWritten) {
  hang("hung/first/content");
  expect_same_as_serial(in_parallel());
}

TEST_F(BesideHungExports, ThatTakeEveryThreadAnotherFailsAndSaysWhy) {
  for (const char* store : {"a/1/content", "a/2/content", "b/1/content", "b/2/content"}) hang(store);
  const Result<job::Digest> digest = in_parallel();
  ASSERT_FALSE(digest);
  EXPECT_NE(digest.error().message.find("4 earlier exports hang"), std::string::npos)
      << digest.error().message;
}

TEST_F(Parallel, ErrandsFailIfTheirPlaceHangsForEveryNode) {
  std::promise<void> release;
  const Scribe scribe(
      wires.ends[1], broken, 10ms,
      [released = release.get_future().share()](const Part&, const std::stop_token&, const OnTurn& on_turn) {
        on_turn(true);
        released.wait_for(20s);
        return Result<>();
      });
  const Scribes scribes{7, {"1"}, wires, wires.ends[0], [&](auto time) { wires.run_for(time); }};
  const Result<Tally> dealt = deal(scribes, {.is_of_errands = true,
                                             .message = {.store = "/shared/saved/folder/job"},
                                             .parts = {{0, 1}},
                                             .complete = [](Part& part) { part.errand = Bytes(1); }});
  release.set_value();
  ASSERT_FALSE(dealt);
  EXPECT_TRUE(dealt.error().message.ends_with("/shared/saved does not answer")) << dealt.error().message;
}

TEST_F(Parallel, AnErrandThatFailsAfterAMinuteWithoutHeadwayEndsTheDeal) {
  const platform::Instant began = wires.now();
  struct Stalling final : platform::Network::Receiver {
    explicit Stalling(Wires::End& its_end) : end(its_end) { end.listen(platform::Channel::exports, *this); }
    void on_frame(Peer from, ByteView frame) override {
      Outcome outcome{wire::decode<Part>(frame).value().ticket};
      if (!asked_at) asked_at = end.wires.now();
      if (end.wires.now() - *asked_at >= 60s) outcome.result = Error{Error::Kind::unavailable, "it hangs"};
      end.send(from, platform::Channel::exports, wire::encode(outcome));
    }
    void on_broken(Peer) override {}
    Wires::End& end;
    std::optional<platform::Instant> asked_at;
  } first(wires.ends[1]), second(wires.ends[2]), third(wires.ends[3]);
  const Scribes scribes{7, {"1", "2", "3"}, wires, wires.ends[0], [&](auto) { wires.run_for(500ms); }};
  EXPECT_FALSE(deal(scribes, {.is_of_errands = true, .parts = {{0, 1}}, .complete = [](Part&) {}}));
  EXPECT_LT(wires.now() - began, 65s);
}

TEST_F(Parallel, WhatAScribeThrowsEndsNoNode) {
  const Scribe first(wires.ends[1], [](JobId) -> Result<Scribe::Readable> { throw std::bad_alloc(); });
  const Scribe second(wires.ends[2], [](JobId) -> Result<Scribe::Readable> {
    throw std::system_error(std::make_error_code(std::errc::too_many_files_open));
  });
  const Scribe third(wires.ends[3], healthy());
  expect_same_as_serial(in_parallel());
}

TEST_F(Parallel, APartStopsOnceItsClientHasGone) {
  std::promise<void> go_on;
  std::promise<Result<>> read;
  const Scribe scribe(wires.ends[1], [&](JobId) {
    go_on.get_future().wait();
    return Scribe::Readable{job, [&](job::TrajectoryRange wanted, const job::TrackSink& sink) {
                              const Result<> outcome = source_with()(wanted, sink);
                              read.set_value(outcome);
                              return outcome;
                            }};
  });
  const Layout layout(job, range, nullptr);
  const fs::path store = folder / "content";
  for (const Variable& variable : layout.variables) fs::create_directories(store / variable.name);
  wires.ends[1].receiver->on_frame(
      0, wire::encode(Part{.range = range, .bands = {0, layout.bands()}, .store = store}));
  wires.ends[1].receiver->on_broken(0);
  std::this_thread::sleep_for(1100ms);  // in which the client could have connected again
  go_on.set_value();
  EXPECT_FALSE(read.get_future().get());
  EXPECT_TRUE(fs::is_empty(store / "x"));
}

TEST_F(Parallel, SaysWhyNoNodeCanWrite) {
  const Scribe second(wires.ends[2], broken);
  const Result<job::Digest> digest = in_parallel();
  ASSERT_FALSE(digest);
  EXPECT_TRUE(digest.error().message.ends_with("from 2: the disk is full")) << digest.error().message;
  EXPECT_EQ(entries(), 0);
}

}  // namespace
}  // namespace tidewright::exports
