#include <thread>

#include "support.hpp"

namespace tidewright::platform {
namespace {

TEST(EventLoop, AnotherThreadWakesIt) {
  EventLoop loop;
  EXPECT_EQ(loop.poll(), 0u);
  const std::jthread other([&] { loop.stop(); });
  while (!loop.stopped()) loop.run_one();
}

TEST(EventLoop, ATurnEndsThoughEventsKeepComing) {
  EventLoop loop;
  std::function<void()> again = [&] { loop.post(again); };
  again();
  EXPECT_GT(loop.poll(), 0u);
}

TEST(Alarm, RingsOnceForItsLastSetting) {
  EventLoop loop;
  int rings = 0;
  const auto alarm = make_clock(loop)->alarm([&] { ++rings; });
  alarm->set(0s);
  alarm->set(1ms);
  ASSERT_TRUE(run_until(loop, [&] { return !alarm->is_set(); }));
  run_for(loop, 10ms);
  EXPECT_EQ(rings, 1);
}

TEST(Alarm, OneThatIsAlreadyDueCanBeCancelledOrDestroyed) {
  EventLoop loop;
  const auto clock = make_clock(loop);
  std::unique_ptr<Alarm> first, cancelled = clock->alarm([] { FAIL(); }),
                                destroyed = clock->alarm([] { FAIL(); });
  first = clock->alarm([&] {
    cancelled->cancel();
    destroyed.reset();
    first.reset();
  });
  first->set(0s);
  cancelled->set(1us);
  destroyed->set(1us);
  std::this_thread::sleep_for(1ms);
  run_for(loop, 10ms);
  EXPECT_EQ(first, nullptr);
}

TEST(Background, KeepsOrderAndIsSilentOnceDestroyed) {
  EventLoop loop;
  auto background = make_background(loop);
  std::vector<int> done;
  for (int i = 0; i < 3; ++i) background->run([] {}, [&, i] { done.push_back(i); });
  ASSERT_TRUE(run_until(loop, [&] { return done.size() == 3; }));
  EXPECT_EQ(done, (std::vector{0, 1, 2}));

  std::atomic<bool> worked = false;
  background->run([&] { worked = true; }, [] { FAIL(); });
  while (!worked) std::this_thread::yield();
  background.reset();
  EXPECT_GT(loop.poll(), 0u);
}

}  // namespace
}  // namespace tidewright::platform
