#include "dataset/helper.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

namespace tidewright::dataset::helper {
namespace {

Bytes own_id(ByteView) { return wire::encode(::getpid()); }

Bytes own_id_after_a_read(ByteView) {
  pid_t id = ::getpid();
  read_range(id, std::as_writable_bytes(std::span(&id, 1)));
  return own_id({});
}

TEST(Helper, IsAnotherProcessAndIsUsedAgain) {
  const pid_t first = ask<pid_t>(own_id, std::string(), "a.nc").value();
  EXPECT_NE(first, ::getpid());
  EXPECT_EQ(ask<pid_t>(own_id, std::string(), "a.nc"), first);
}

TEST(Helper, ACrashOrAThrowIsDamageAndCostsNothingElse) {
  for (const Task task : {Task([](ByteView) -> Bytes { std::abort(); }),
                          Task([](ByteView) -> Bytes { throw std::runtime_error("nonsense"); })}) {
    const Error error = run(task, {}, "a.nc").error();
    EXPECT_EQ(error.kind, Error::Kind::failure);
    EXPECT_TRUE(error.message.starts_with("a.nc is damaged")) << error.message;
    EXPECT_TRUE(ask<pid_t>(own_id, std::string(), "a.nc"));
  }
}

TEST(Helper, AKillFromOutsideIsNotDamage) {
  int kills = 2;
  const auto kill_it = [&](std::uint64_t id, std::span<std::byte>) {
    if (kills-- > 0) ::kill(static_cast<pid_t>(id), SIGKILL);
    return Result<>();
  };
  EXPECT_TRUE(ask<pid_t>(own_id_after_a_read, std::string(), "a.nc", kill_it));
  kills = 100;
  EXPECT_EQ(ask<pid_t>(own_id_after_a_read, std::string(), "a.nc", kill_it).error().kind,
            Error::Kind::unavailable);
}

TEST(Helper, AStoreThatIsAwayIsNotDamage) {
  const auto away = [](std::uint64_t, std::span<std::byte>) { return unavailable("away"); };
  EXPECT_EQ(ask<pid_t>(own_id_after_a_read, std::string(), "a.nc", away).error().kind,
            Error::Kind::unavailable);
}

}  // namespace
}  // namespace tidewright::dataset::helper
