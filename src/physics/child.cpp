#include "physics/child.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/shared_memory.hpp"
#include "base/wire.hpp"
#include "job/windows.hpp"

namespace tidewright::physics {
namespace {

struct Loan {  // of a brick: a place in shared memory, or else a copy
  field::BrickKey key;
  std::optional<SharedPlace> place;
  Bytes copy;
  std::optional<Error> error;
  void serialize(auto& archive) { archive(key, place, copy, error); }
};

struct Request {
  std::optional<job::TrajectoryRange> to_seed;
  std::vector<job::Seed> rows;
  std::uint32_t member = 0, window = 0, brick = 0;
  std::int64_t time_limit_ns = 0;
  Bytes particles;
  std::vector<Loan> loans;
  void serialize(auto& archive) {
    archive(to_seed, rows, member, window, brick, time_limit_ns, particles, loans);
  }
};

struct Destination {
  std::uint32_t window, brick;
};

struct Reply {
  std::optional<field::BrickKey> wanted;  // if so, the visit is not over
  std::optional<Error> error;
  std::uint64_t steps = 0;
  Bytes records, departures, arrivals;
  void serialize(auto& archive) { archive(wanted, error, steps, records, departures, arrivals); }
};

class Channel {
 public:
  explicit Channel(int socket) : socket_(socket) {}
  ~Channel() { close(socket_); }

  void send(const auto& message) {
    out_.resize(sizeof(std::uint64_t));
    wire::Writer{out_}(message);
    const std::uint64_t size = out_.size();
    std::memcpy(out_.data(), &size, sizeof size);
    for (std::size_t done = 0; done < size;) {
      const ssize_t sent = ::send(socket_, &out_[done], size - done, MSG_NOSIGNAL);
      if (sent < 0 && errno != EINTR) return;  // the next receive() says so
      done += std::max<ssize_t>(sent, 0);
    }
  }
  // The two sides take turns, so a read never runs on into the next message.
  template <class Message>
  std::optional<Message> receive() {
    std::uint64_t size = sizeof size;
    for (std::size_t done = 0; done < size;) {
      const ssize_t got = read(socket_, &in_[done], in_.size() - done);
      if (got == 0 || (got < 0 && errno != EINTR)) return std::nullopt;
      done += std::max<ssize_t>(got, 0);
      if (done >= sizeof size) size = load<std::uint64_t>(in_.data());
      if (size < sizeof size || size > GiB) return std::nullopt;
      if (size > in_.size()) in_.resize(size);
    }
    return wire::decode<Message>(ByteView(in_).first(size).subspan(sizeof size));
  }

 private:
  int socket_;
  Bytes out_, in_ = Bytes(64 * KiB);
};

class ChildStepper final : public Stepper {
 public:
  explicit ChildStepper(job::SharedJob job)
      : job_(std::move(job)),
        windows_(*job_),
        brick_bytes_(field::Bricks(job_->field, job_->plan.bricks).floats_max() * sizeof(float)) {}
  ~ChildStepper() override {
    if (!channel_) return;
    kill(child_, SIGKILL);
    waitpid(child_, nullptr, 0);
  }

  Result<> seed(job::TrajectoryRange range, std::span<const job::Seed> rows, Bytes& particles) override {
    TW_TRY(start());
    channel_->send(Request{.to_seed = range, .rows = {rows.begin(), rows.end()}});
    return reply().map([&](const Reply& seeded) { append(particles, seeded.arrivals); });
  }

  Result<std::uint64_t> advance(const Visit& visit, field::BrickProvider& bricks, Outlet& outlet) override {
    TW_TRY(start());
    std::vector<field::BrickValues> lent;
    const auto lend = [&](field::BrickKey key) -> Loan {
      const Result<field::BrickValues> values = bricks.get(key);
      if (!values) return {.key = key, .error = values.error()};
      lent.push_back(*values);
      if (const auto place = shared_place_of(values->get())) return {key, place};
      const auto* bytes = reinterpret_cast<const std::byte*>(values->get());
      return {.key = key, .copy = {bytes, bytes + brick_bytes_}};
    };
    Request request{.member = visit.member,
                    .window = visit.window,
                    .brick = visit.brick,
                    .time_limit_ns = visit.time_limit.count(),
                    .particles = {visit.particles.begin(), visit.particles.end()}};
    for (const std::uint32_t snapshot : windows_.snapshots(visit.window))
      request.loans.push_back(lend({visit.member, snapshot, visit.brick}));
    channel_->send(request);
    Result<Reply> last = reply();
    for (; last && last->wanted; last = reply()) channel_->send(lend(*last->wanted));
    TW_TRY(last);

    const auto each = [](ByteView all, std::size_t size, auto take) {
      for (; all.size() >= size; all = all.subspan(size)) take(all.first(size));
    };
    each(last->records, sizeof(job::ParticleHeader) + job_->record_bytes(), [&](ByteView one) {
      outlet.record(load<job::ParticleHeader>(one.data()), one.subspan(sizeof(job::ParticleHeader)));
    });
    each(last->departures, sizeof(Destination) + job_->particle_bytes(), [&](ByteView one) {
      const auto to = load<Destination>(one.data());
      outlet.depart(to.window, to.brick, one.subspan(sizeof to));
    });
    each(last->arrivals, job_->particle_bytes(), [&](ByteView one) { outlet.arrive(one); });
    return last->steps;
  }

 private:
  Result<> start() {
    if (channel_) return {};
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
      return unavailable("no socket is free");
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, ends[1], STDIN_FILENO);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    std::string name = "tidewright", command = child_command;
    char* const words[] = {name.data(), command.data(), nullptr};
    const int status = posix_spawn(&child_, "/proc/self/exe", &actions, nullptr, words, environ);
    posix_spawn_file_actions_destroy(&actions);
    close(ends[1]);
    if (status != 0) {
      close(ends[0]);
      return unavailable("cannot start a process for the physics");
    }
    channel_.emplace(ends[0]).send(*job_);
    TW_TRY(reply());
    return {};
  }

  Result<Reply> reply() {
    std::optional<Reply> reply = channel_->receive<Reply>();
    if (!reply) return failure("the physics ended its process, perhaps by a write through a bad pointer");
    if (reply->error) return tl::unexpected(*reply->error);
    return std::move(*reply);
  }

  job::SharedJob job_;
  job::Windows windows_;
  std::size_t brick_bytes_;
  pid_t child_ = 0;
  std::optional<Channel> channel_;
};

class ChildProgram final : public Program {
 public:
  explicit ChildProgram(job::SharedJob job) : job_(std::move(job)) {}
  std::unique_ptr<Stepper> stepper() const override { return std::make_unique<ChildStepper>(job_); }

 private:
  job::SharedJob job_;
};

// The child's side.
class Errand final : private Outlet, private field::BrickProvider {
 public:
  explicit Errand(Channel& channel) : channel_(channel) {}

  void run(Stepper& stepper, Request request) {
    loans_ = std::move(request.loans);
    reply_.error.reset();
    for (Bytes* bytes : {&reply_.records, &reply_.departures, &reply_.arrivals}) bytes->clear();
    const Result<> done =
        request.to_seed ? stepper.seed(*request.to_seed, request.rows, reply_.arrivals)
                        : stepper
                              .advance({request.member, request.window, request.brick, request.particles,
                                        std::chrono::nanoseconds(request.time_limit_ns)},
                                       *this, *this)
                              .map([&](std::uint64_t steps) { reply_.steps = steps; });
    if (!done) reply_.error = done.error();
    channel_.send(reply_);
  }

 private:
  void record(const job::ParticleHeader& particle, ByteView values) override {
    append(reply_.records, bytes_of(particle));
    append(reply_.records, values);
  }
  void depart(std::uint32_t window, field::BrickIndex brick, ByteView particle) override {
    append(reply_.departures, bytes_of(Destination{window, brick}));
    append(reply_.departures, particle);
  }
  void arrive(ByteView particle) override { append(reply_.arrivals, particle); }

  Result<field::BrickValues> get(field::BrickKey key) override {
    if (const auto given = std::ranges::find(loans_, key, &Loan::key); given != loans_.end())
      return open(*given);
    channel_.send(Reply{.wanted = key});
    const std::optional<Loan> loan = channel_.receive<Loan>();
    if (!loan) _exit(0);
    return open(*loan);
  }

  Result<field::BrickValues> open(const Loan& loan) {
    if (loan.error) return tl::unexpected(*loan.error);
    if (!loan.place) {
      const auto copy = std::make_shared<Bytes>(loan.copy);
      return field::BrickValues(copy, reinterpret_cast<const float*>(copy->data()));
    }
    const SharedPlace& place = *loan.place;
    if (place.mapping != mapped_) {
      const int file = ::open(fmt::format("/proc/{}/fd/{}", getppid(), place.file).c_str(), O_RDONLY);
      void* mapping = mmap(nullptr, place.file_bytes, PROT_READ, MAP_SHARED, file, 0);
      close(file);
      if (mapping == MAP_FAILED) return unavailable("cannot map the node's bricks");
      mapping_ = {static_cast<std::byte*>(mapping),
                  [bytes = place.file_bytes](std::byte* at) { munmap(at, bytes); }};
      mapped_ = place.mapping;
    }
    return field::BrickValues(mapping_, reinterpret_cast<const float*>(mapping_.get() + place.offset));
  }

  Channel& channel_;
  std::vector<Loan> loans_;
  Reply reply_;
  std::uint64_t mapped_ = 0;
  std::shared_ptr<std::byte> mapping_;
};

}  // namespace

std::shared_ptr<const Program> program_in_children(job::SharedJob job) {
  return std::make_shared<ChildProgram>(std::move(job));
}

int step_for_parent() {
  Channel channel(STDIN_FILENO);
  std::optional<job::Job> job = channel.receive<job::Job>();
  if (!job) return 1;
  const auto program = Program::load(std::make_shared<const job::Job>(std::move(*job)));
  if (!program) return 1;
  const std::unique_ptr<Stepper> stepper = (*program)->stepper();
  channel.send(Reply{});
  Errand errand(channel);
  while (std::optional<Request> request = channel.receive<Request>())
    errand.run(*stepper, std::move(*request));
  return 0;
}

}  // namespace tidewright::physics
