#include "node/seed_folder.hpp"

#include "base/stored.hpp"
#include "control/status.hpp"
#include "platform/real/files.hpp"

namespace tidewright::node {
namespace {

namespace fs = std::filesystem;

class SeedFolder final : public control::SeedVault {
 public:
  SeedFolder(platform::EventLoop& loop, fs::path folder) : loop_(loop), folder_(std::move(folder)) {}

  void keep(JobId job, std::uint32_t piece, Bytes rows, std::function<void(Result<>)> done) override {
    const auto kept = std::make_shared<Result<>>();
    auto work = [kept, path = path_of(job, piece), rows = std::move(rows)] {
      const Bytes sealed = stored::wrap(rows);
      *kept = platform::create_folder(path.parent_path()).and_then([&] {
        return platform::write_private(path, {reinterpret_cast<const char*>(sealed.data()), sealed.size()});
      });
    };
    thread_->run(std::move(work), [kept, done = std::move(done)] { done(*kept); });
  }

  void fetch(JobId job, std::uint32_t piece, std::function<void(Bytes)> done) override {
    const auto rows = std::make_shared<Bytes>();
    auto work = [rows, path = path_of(job, piece)] {
      const std::string sealed = platform::read_text(path).value_or("");
      append(*rows, stored::unwrap(std::as_bytes(std::span(sealed))).value_or(ByteView()));
    };
    thread_->run(std::move(work), [rows, done = std::move(done)] { done(std::move(*rows)); });
  }

  // If this fails, the next coordinator tries again.
  void erase(std::vector<JobId> jobs) override {
    auto work = [folder = folder_, jobs = std::move(jobs)] {
      std::error_code ignored;
      for (const JobId job : jobs) fs::remove_all(folder / control::job_id_text(job), ignored);
    };
    thread_->run(std::move(work), [] {});
  }

 private:
  fs::path path_of(JobId job, std::uint32_t piece) const {
    return folder_ / control::job_id_text(job) / std::to_string(piece);
  }
  // Only a node that comes to coordinate needs one.
  platform::EventLoop& loop_;
  const fs::path folder_;
  std::unique_ptr<platform::Background> thread_ = platform::make_background(loop_);
};

}  // namespace

std::unique_ptr<control::SeedVault> make_seed_vault(platform::EventLoop& loop, fs::path folder) {
  return std::make_unique<SeedFolder>(loop, std::move(folder));
}

}  // namespace tidewright::node
