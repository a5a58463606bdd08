#include "physics/worker/serve.hpp"
#include "base/processor_time.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "base/shared_memory.hpp"
#include "base/wire.hpp"
#include "physics/calls/float_mode.hpp"
#include "physics/compile/clang.hpp"
#include "physics/compile/sharing.hpp"
#include "physics/seeds/seeding.hpp"
#include "physics/visits/stint.hpp"
#include "physics/visits/visitor.hpp"
#include "physics/worker/confinement.hpp"
#include "physics/worker/protocol.hpp"

namespace tidewright::physics::worker {
namespace {

constexpr std::string_view differs_between_processes =
    "is not deterministic: its results differ between processes. Use tw::Random, and nothing from the clock "
    "or the machine";

// If the owner has gone, the process ends.
class Owner {
 public:
  explicit Owner(Desk& desk) : desk_(desk) {}

  void tell(const Answer& answer) {
    const Bytes bytes = wire::encode(answer);
    std::memcpy(desk_.message.data(), bytes.data(), std::min(bytes.size(), desk_.message.size()));
    if (!send_notice(socket_file, {.bytes = bytes.size()})) _exit(1);
  }

  Request listen() {
    for (;;) {
      int file = -1;
      const std::optional<Notice> notice = receive_notice(socket_file, &file);
      if (!notice) _exit(1);
      if (notice->kind == Notice::Kind::message)
        return wire::decode<Request>(std::span(desk_.message).first(notice->bytes)).value();
      if (notice->kind == Notice::Kind::map) {
        regions_[notice->region] = {map_aligned(notice->bytes, PROT_READ, MAP_SHARED, file), notice->bytes};
        if (!regions_[notice->region].data()) throw std::bad_alloc();
        close(file);
      } else if (const auto region = regions_.extract(notice->region)) {
        munmap(region.mapped().data(), region.mapped().size());
      }
    }
  }

  const float* values_at(Location location) const {
    return reinterpret_cast<const float*>(&regions_.at(location.region)[location.offset]);
  }

  ByteView keep(std::uint64_t region) { return regions_.extract(region).mapped(); }

 private:
  Desk& desk_;
  std::map<std::uint64_t, std::span<std::byte>> regions_;
};

// The bricks of one request. A read of any that did not come with it waits for the owner.
class Loans final : public field::BrickProvider {
 public:
  Loans(Owner& owner, const field::Bricks& bricks)
      : owner_(owner), loans_max_(loans_max(bricks.floats_max() * sizeof(float))) {}

  void add(field::BrickKey key, Location location) { given_.emplace_back(key, owner_.values_at(location)); }

  Result<field::BrickValues> get(field::BrickKey key) override {
    for (const auto& [given, values] : given_)
      if (given == key) return field::BrickValues(field::BrickValues(), values);
    auto loan = std::ranges::find_if(loans_, [&](const Loan& l) { return l.key == key; });
    if (loan == loans_.end()) {
      if (loans_.size() < loans_max_) loans_.emplace_back();
      loan =
          std::ranges::min_element(loans_, {}, [](const Loan& l) { return std::pair(l.in_use(), l.used); });
      TW_CHECK(!loan->in_use());
      owner_.tell(Borrow{key, static_cast<std::uint32_t>(loan - loans_.begin())});
      *loan = {key, {owner_.values_at(std::get<Reply>(owner_.listen()).brick), [](const float*) {}}};
    }
    loan->used = ++uses_;
    return loan->values;
  }

 private:
  struct Loan {
    field::BrickKey key;
    field::BrickValues values;
    std::uint64_t used = 0;

    bool in_use() const { return values.use_count() > 1; }
  };

  Owner& owner_;
  std::vector<std::pair<field::BrickKey, const float*>> given_;
  const std::size_t loans_max_;
  std::vector<Loan> loans_;
  std::uint64_t uses_ = 0;
};

class TrialBricks final : public field::BrickProvider {
 public:
  explicit TrialBricks(const Trial& trial) : trial_(trial) {}

  Result<field::BrickValues> get(field::BrickKey key) override {
    const auto found = trial_.bricks.find(key);
    if (found == trial_.bricks.end()) return failure(std::string(differs_between_processes));
    return field::BrickValues(field::BrickValues(), reinterpret_cast<const float*>(found->second.data()));
  }

 private:
  const Trial& trial_;
};

struct Loaded {
  const detail::Entry* entry;
  bool may_take_turns;
  detail::Entry::Step gcc_step;  // null unless the entry's step is clang's
};

Result<Loaded> load_physics(const Start& start, Progress& progress) {
  const bool has_stacks =
      start.may_take_turns && start.manner.pace == Pace::fast && !is_memory_limited() && Turns::make_stacks();
  report_faults_to(progress);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);               // so that a crash loses no line
  if (start.manner.confinement == Confinement::strict) {  // only the loader needed its environment
    for (char** entry = environ; *entry; ++entry) explicit_bzero(*entry, std::strlen(*entry));
    clearenv();
  }
  setenv("TZ", "UTC0", 1);  // or gmtime() and its like would open a file
  tzset();
  const std::string path = fmt::format("/proc/self/fd/{}", +library_file);
  // The descriptor that it was given shares its offset with the other workers'.
  if (start.manner.confinement == Confinement::strict) TW_TRY(confine(open(path.c_str(), O_RDONLY)));

  progress.function = Function::globals;
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  restore_float_mode();
  if (!library) {
    // If it has columns it was loaded at submission, so this machine lacks something.
    const std::string message = fmt::format("cannot load the physics: {}", dlerror());
    return start.job.physics.columns.empty() ? failure(message) : unavailable(message);
  }
  using GetEntry = const detail::Entry* (*)();
  const auto by_gcc = reinterpret_cast<GetEntry>(dlsym(library, "tidewright_physics"));
  const auto by_clang = reinterpret_cast<GetEntry>(dlsym(library, clang::entry_name));
  if (!by_gcc) return failure("the file names no physics; end it with TIDEWRIGHT_PHYSICS(YourType)");
  return Loaded{by_clang ? by_clang() : by_gcc(), has_stacks && dlsym(library, sharing_nothing) != nullptr,
                by_clang ? by_gcc()->step : nullptr};
}

class Server {
 public:
  Server(Desk& desk, Owner& owner, Start start, Loaded physics)
      : desk_(desk),
        owner_(owner),
        stage_{std::make_shared<const job::Job>(std::move(start.job)), start.manner},
        job_(*stage_.job),
        runner_(job_, stage_.bricks, *physics.entry, stage_.set, &desk.progress),
        visitor_(make_visitor(stage_, runner_)) {
    if (physics.may_take_turns) runner_.allow_turns();
    if (physics.gcc_step) runner_.repeat_steps_with(physics.gcc_step);
  }

  Result<Done> start() {
    TW_TRY(runner_.construct());
    const std::optional<Trial> trial = wire::decode<Trial>(job_.physics.trial);
    if (!trial) return Done{};
    const field::Bricks bricks(job_.field, probe_bricks);
    TrialBricks provider(*trial);
    runner_.use(bricks);
    const Result<std::uint64_t> hash = Probe(job_, bricks, runner_, provider).step(trial->row);
    runner_.use(stage_.bricks);
    TW_TRY(hash);
    if (*hash == trial->hash) return Done{};
    return failure(fmt::format("particle 0, step 0: the physics {}", differs_between_processes));
  }

  Result<Done> operator()(const Seed& seed) {
    Loans loans(owner_, stage_.bricks);
    const auto began = processor_time();
    TW_TRY(Seeder(job_, stage_.bricks, runner_, loans)
               .seed(seed.range, seed.rows, desk_.particles.data(), seed.turn));
    return Done{{{.worker_ns = static_cast<std::uint64_t>((processor_time() - began).count())}}};
  }

  Result<Done> operator()(const Advance& advance) {
    Loans loans(owner_, stage_.bricks);
    for (const Advance::Visit& visit : advance.visits) {
      for (int s = 0; s < 2; ++s)
        loans.add({advance.member, stage_.windows.snapshots(visit.window)[s], visit.brick}, visit.bricks[s]);
    }
    runner_.take(advance.precautions);
    Task task{advance.member, {}, std::chrono::nanoseconds(advance.visit_ns_max)};
    Stint stint = Stint::of_task(task.visit_time_max);
    Done done;
    const auto began = processor_time();
    records_.clear();
    Outcomes outcomes{desk_.particles.data(), desk_.destinations.data(), records_};
    for (const Advance::Visit& visit : advance.visits) {
      const ByteView particles(&desk_.particles[outcomes.first * job_.particle_bytes()],
                               visit.particles * job_.particle_bytes());
      const Result<Visited> visited = visitor_->visit(
          task, {visit.window, visit.brick, particles, visit.may_linger, visit.until}, loans, outcomes);
      TW_TRY(visited);
      done.visited.push_back(*visited);
      outcomes.first += visit.particles;
      task.is_overdue = stint.is_over();
    }
    if (!done.visited.empty()) done.visited.back().worker_ns = (processor_time() - began).count();
    done.sums = hand_over_sums();
    done.records = hand_over_records();
    return done;
  }

  Result<Done> operator()(const ProbeRecord& probe) {
    Loans loans(owner_, stage_.bricks);
    Probe prober(job_, stage_.bricks, runner_, loans);
    return prober.record(probe.trajectory, probe.row, probe.in_place_of).map([](const Findings& found) {
      return Done{.findings = wire::encode(found)};
    });
  }

  Result<Done> operator()(const ProbeStep& probe) {
    Loans loans(owner_, stage_.bricks);
    return Probe(job_, stage_.bricks, runner_, loans).step(probe.row).map([](std::uint64_t hash) {
      return Done{.hash = hash};
    });
  }

  Result<Done> operator()(const auto&) { return failure("a worker was asked out of turn"); }

 private:
  // Returns the last of them.
  Bytes hand_over_sums() {
    const std::size_t most = desk_.record_values.size() / sizeof(sums::Entry);
    std::span<const sums::Entry> rest = records_.sums;
    for (; rest.size() > most; rest = rest.subspan(most)) {
      std::memcpy(desk_.record_values.data(), rest.data(), most * sizeof(sums::Entry));
      owner_.tell(TakeRecords{static_cast<std::uint32_t>(most), true});
      owner_.listen();
    }
    return {std::as_bytes(rest).begin(), std::as_bytes(rest).end()};
  }

  // Returns how many are left on the desk.
  std::uint32_t hand_over_records() {
    const std::size_t bytes = job_.record_bytes();
    const std::size_t most = std::min(desk_.record_places.size(), desk_.record_values.size() / bytes);
    for (std::size_t first = 0; first < records_.places.size(); first += most) {
      const auto count = static_cast<std::uint32_t>(std::min(most, records_.places.size() - first));
      std::copy_n(&records_.places[first], count, desk_.record_places.data());
      std::copy_n(&records_.values[first * bytes], count * bytes, desk_.record_values.data());
      if (first + count == records_.places.size()) return count;
      owner_.tell(TakeRecords{count});
      owner_.listen();
    }
    return 0;
  }

  Desk& desk_;
  Owner& owner_;
  const Stage stage_;
  const job::Job& job_;
  Runner runner_;
  const std::unique_ptr<Visitor> visitor_;
  Records records_;
};

// After a failure the owner kills it, so no destructor of the physics ever runs.
[[noreturn]] void fail(Owner& owner, const Error& error) {
  owner.tell(Failed{error.message.substr(0, 8 * KiB), error.kind == Error::Kind::unavailable});
  _exit(1);
}

}  // namespace

void serve() {
  closefrom(files_end);  // posix_spawn cannot do it before glibc 2.34
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, command.data());
  // Other nodes wait for this node's loop, readers and sockets, so those go before its steps.
  std::ignore = nice(5);
  auto* const desk =
      reinterpret_cast<Desk*>(map_aligned(sizeof(Desk), PROT_READ | PROT_WRITE, MAP_SHARED, desk_file));
  if (!desk) _exit(1);
  close(desk_file);
  Owner owner(*desk);
  Start start = std::get<Start>(owner.listen());
  if (getppid() != start.owner) _exit(1);  // it died too early for the signal
  if (start.grid_tables) field::Grid::of(start.job.field)->use_tables(owner.keep(*start.grid_tables));

  const Result<Loaded> physics = load_physics(start, desk->progress);
  if (!physics) fail(owner, physics.error());
  // It is kept off the stack, where the overrun of a local array would reach it first.
  const auto server = std::make_unique<Server>(*desk, owner, std::move(start), *physics);
  for (Result<Done> done = server->start();; done = std::visit(*server, owner.listen())) {
    std::fflush(stdout);
    if (!done) fail(owner, done.error());
    owner.tell(*done);
  }
}

}  // namespace tidewright::physics::worker
