#include "platform/real/resolve.hpp"

#include <map>
#include <mutex>
#include <thread>

namespace tidewright::platform {
namespace {

namespace asio = boost::asio;

// Asio looks all names up in turn, on one thread. Here each has its own, so there are no more than the
// cluster has names.
class Lookups final : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit Lookups(asio::io_context& io) : service(io), way_back_(std::make_shared<WayBack>()) {
    way_back_->owner = this;
  }

  void add(const Address& address, Resolved done) {
    constexpr std::size_t waiting_max = 4096;
    auto& waiting = waiting_[address.host];
    if (waiting.size() == waiting_max)
      return asio::post(get_io_context(), [done = std::move(done)] { done(std::nullopt); });
    waiting.emplace_back(address.port, std::move(done));
    if (waiting.size() > 1) return;
    try {
      std::thread(look_up, address.host, way_back_).detach();
    } catch (const std::system_error&) {
      answer(address.host, std::nullopt);
    }
  }

 private:
  // A look-up cannot be cancelled, and may outlive the loop.
  struct WayBack {
    std::mutex mutex;
    Lookups* owner = nullptr;
  };

  static void look_up(const std::string& host, const std::shared_ptr<WayBack>& way_back) {
    asio::io_context io;
    boost::system::error_code error;
    const auto found = Tcp::resolver(io).resolve(host, "0", Tcp::resolver::numeric_service, error);
    const std::scoped_lock lock(way_back->mutex);
    if (way_back->owner != nullptr)
      way_back->owner->answer(host, error ? std::nullopt : std::optional(preferred_endpoint(found)));
  }

  void answer(const std::string& host, const std::optional<Tcp::endpoint>& found) {
    asio::post(get_io_context(), [this, host, found] {
      const auto waiting = waiting_.extract(host);
      for (const auto& [port, done] : waiting.mapped())
        done(found ? std::optional(Tcp::endpoint(found->address(), port)) : std::nullopt);
    });
  }

  void shutdown() override {
    waiting_.clear();
    const std::scoped_lock lock(way_back_->mutex);
    way_back_->owner = nullptr;
  }

  std::shared_ptr<WayBack> way_back_;
  std::map<std::string, std::vector<std::pair<std::uint16_t, Resolved>>>
      waiting_;  // by name, each with its port
};

}  // namespace

void resolve(asio::io_context& io, const Address& address, Resolved done) {
  if (const auto endpoint = numeric_endpoint(address))
    return asio::post(io, [endpoint, done = std::move(done)] { done(endpoint); });
  asio::use_service<Lookups>(io).add(address, std::move(done));
}

}  // namespace tidewright::platform
