#include "platform/real/etcd/gateway.hpp"

#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <charconv>
#include <list>

#include "base/bytes.hpp"
#include "platform/real/loop_core.hpp"
#include "platform/real/resolve.hpp"

namespace tidewright::platform {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace std::chrono_literals;
using ErrorCode = boost::system::error_code;
using Stream = asio::ssl::stream<Tcp::socket>;
using Outcome = EtcdGateway::Outcome;

constexpr auto keep_idle_for = 3s;
constexpr std::size_t idle_connections_max = 4;
constexpr std::size_t reply_bytes_max = GiB;

asio::ssl::context tls_context(const Credentials& credentials) {
  asio::ssl::context context(asio::ssl::context::tlsv13_client);
  // This is the only certificate trusted, and it signs no other key, so names need no checking.
  context.add_certificate_authority(asio::buffer(credentials.certificate));
  context.set_verify_mode(asio::ssl::verify_peer);
  context.use_certificate(asio::buffer(credentials.certificate), asio::ssl::context::pem);
  context.use_private_key(asio::buffer(credentials.private_key), asio::ssl::context::pem);
  SSL_CTX_set1_groups_list(context.native_handle(), "X25519");
  return context;
}

bool still_open(Stream& stream) {
  char next = 0;
  return ::recv(stream.next_layer().native_handle(), &next, 1, MSG_PEEK | MSG_DONTWAIT) < 0 &&
         errno == EAGAIN;
}

EtcdGateway::Reply interpret(const http::response<http::string_body>& response) {
  auto body = EtcdGateway::Json::parse(response.body(), nullptr, false);
  if (body.is_structured() && response.result() == http::status::ok)
    return {Outcome::answered, std::move(body)};
  if (!body.is_object()) return {Outcome::unknown, {}, "its answer is not JSON"};
  const std::string problem = body["error"].is_string() ? body["error"] : "an error with no name";
  if (problem == "etcdserver: no leader" || problem == "etcdserver: rpc not supported for learner") {
    return {Outcome::declined, {}, problem};
  }
  constexpr int invalid_argument = 3;
  return {body["code"] == invalid_argument ? Outcome::rejected : Outcome::unknown, {}, problem};
}

}  // namespace

struct EtcdGateway::Pool : std::enable_shared_from_this<Pool> {
  Pool(asio::io_context& context, Credentials secrets)
      : io(context), credentials(std::move(secrets)), expiry(context) {}

  std::unique_ptr<Stream> fresh_stream() {
    if (!tls) tls = tls_context(credentials);
    return std::make_unique<Stream>(io, *tls);
  }

  std::unique_ptr<Stream> take(const std::string& member) {
    idle.remove_if([](auto& entry) { return !still_open(*entry.second); });
    const auto found = std::ranges::find(idle, member, &Idle::first);
    if (found == idle.end()) return nullptr;
    auto stream = std::move(found->second);
    idle.erase(found);
    return stream;
  }

  void keep(const std::string& member, std::unique_ptr<Stream> stream) {
    idle.emplace_front(member, std::move(stream));
    if (idle.size() > idle_connections_max) idle.pop_back();
    expiry.expires_after(keep_idle_for);
    expiry.async_wait([weak = weak_from_this()](ErrorCode cancelled) {
      if (const auto pool = weak.lock(); pool && !cancelled) pool->idle.clear();
    });
  }

  using Idle = std::pair<std::string, std::unique_ptr<Stream>>;
  asio::io_context& io;
  Credentials credentials;
  std::optional<asio::ssl::context> tls;
  std::list<Idle> idle;  // newest first
  asio::steady_timer expiry;
};

// One request and its answer. It lives as long as one of its operations is pending.
class EtcdGateway::RoundTrip : public std::enable_shared_from_this<RoundTrip> {
 public:
  RoundTrip(Pool& pool, std::string member, Request request, std::function<void(Reply)> done)
      : pool_(pool.weak_from_this()),
        member_(std::move(member)),
        request_(std::move(request)),
        done_(std::move(done)),
        deadline_(pool.io) {}

  void start(Pool& pool) {
    deadline_.expires_after(request_.timeout);
    deadline_.async_wait(then([this] { fail("no answer in time"); }));
    stream_ = pool.take(member_);
    if (stream_) return asio::post(pool.io, [next = then([this] { write(); })] { next({}); });
    stream_ = pool.fresh_stream();
    resolve(pool.io, Address::parse(member_).value(),
            [this, next = then([this] { connect(); })](const std::optional<Tcp::endpoint>& found) {
              endpoint_ = found.value_or(Tcp::endpoint());
              next(found ? ErrorCode() : asio::error::host_not_found);
            });
  }

 private:
  // A handler that goes on to `step`, unless the operation failed or nobody is waiting any more.
  // The type is erased because Beast and Asio are slow to compile for each new one.
  struct Handler {
    std::function<void(ErrorCode)> handle;
    void operator()(ErrorCode error, std::size_t = 0) const { handle(error); }
  };
  Handler then(std::function<void()> step) {
    return {[this, self = shared_from_this(), step = std::move(step)](ErrorCode error) {
      if (!done_) return;
      if (pool_.expired()) return finish({});
      error ? fail(error.message()) : step();
    }};
  }

  void connect() {
    stream_->next_layer().async_connect(endpoint_, then([this] {
                                          ErrorCode ignored;
                                          stream_->next_layer().set_option(Tcp::no_delay(true), ignored);
                                          ::fcntl(stream_->next_layer().native_handle(), F_SETFD, FD_CLOEXEC);
                                          stream_->async_handshake(Stream::client, then([this] { write(); }));
                                        }));
  }

  void write() {
    if (request_.may_send && !request_.may_send()) {
      pool_.lock()->keep(member_, std::move(stream_));
      return fail("another member was asked");
    }
    sent_ = true;
    message_ = {request_.body ? http::verb::post : http::verb::get, request_.path, 11,
                request_.body ? *request_.body : ""};
    message_.set(http::field::host, member_);
    // Without this, a member that is cut off from the others lets the request time out.
    if (request_.needs_leader) message_.set("Grpc-Metadata-hasleader", "true");
    message_.prepare_payload();
    http::async_write(*stream_, message_, then([this] { read(); }));
  }

  void read() {
    parser_.body_limit(reply_bytes_max);
    buffer_.reserve(64 * KiB);
    http::async_read(*stream_, buffer_, parser_, then([this] {
      if (parser_.keep_alive()) pool_.lock()->keep(member_, std::move(stream_));
      finish(interpret(parser_.get()));
    }));
  }

  void fail(std::string problem) {
    finish({sent_ ? Outcome::unknown : Outcome::unreachable, {}, std::move(problem)});
  }

  void finish(Reply reply) {
    ErrorCode ignored;
    deadline_.cancel();
    if (stream_) stream_->next_layer().close(ignored);
    const auto done = std::exchange(done_, nullptr);
    if (!pool_.expired()) done(std::move(reply));
  }

  std::weak_ptr<Pool> pool_;
  std::string member_;
  Request request_;
  std::function<void(Reply)> done_;
  asio::steady_timer deadline_;
  Tcp::endpoint endpoint_;
  std::unique_ptr<Stream> stream_;
  bool sent_ = false;
  http::request<http::string_body> message_;
  boost::beast::flat_buffer buffer_;
  http::response_parser<http::string_body> parser_;
};

EtcdGateway::EtcdGateway(EventLoop& loop, Credentials credentials)
    : pool_(std::make_shared<Pool>(loop.core().io, std::move(credentials))) {}

EtcdGateway::~EtcdGateway() = default;

void EtcdGateway::call(const std::string& member, Request request, std::function<void(Reply)> done) {
  std::make_shared<RoundTrip>(*pool_, member, std::move(request), std::move(done))->start(*pool_);
}

std::uint64_t EtcdGateway::number(const Json& object, const char* key) {
  const auto found = object.find(key);
  if (found == object.end() || !found->is_string()) return 0;
  const auto& digits = found->get_ref<const std::string&>();
  std::uint64_t value = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), value);
  return value;
}

}  // namespace tidewright::platform
