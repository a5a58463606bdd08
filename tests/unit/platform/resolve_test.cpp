#include "platform/real/resolve.hpp"

#include <dlfcn.h>
#include <netdb.h>

#include "platform/real/loop_core.hpp"
#include "support.hpp"

namespace {

std::atomic<bool> name_server_is_silent = false;
std::atomic<int> questions = 0;

}  // namespace

// Stands in for the library's.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  if (name == nullptr || !std::string_view(name).starts_with("retired"))
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints,
                                                                                     found);
  ++questions;
  name_server_is_silent.wait(true);
  return EAI_AGAIN;
}

namespace tidewright::platform {
namespace {

TEST(Resolve, NamesThatGetNoAnswerHoldUpNoOtherAndAreAskedForOnce) {
  EventLoop loop;
  name_server_is_silent = true;
  int failures = 0;
  for (int dial = 0; dial < 100; ++dial)
    resolve(loop.core().io, {"retired" + std::to_string(dial % 20), 1},
            [&](const auto& found) { failures += !found; });
  std::optional<Tcp::endpoint> living;
  resolve(loop.core().io, {"localhost", 7400}, [&](const auto& found) { living = found; });
  EXPECT_TRUE(run_until(loop, [&] { return living.has_value(); }));
  EXPECT_EQ(living, numeric_endpoint({"127.0.0.1", 7400}));

  name_server_is_silent = false;
  name_server_is_silent.notify_all();
  EXPECT_TRUE(run_until(loop, [&] { return failures == 100; }));
  EXPECT_EQ(questions, 20);
}

}  // namespace
}  // namespace tidewright::platform
