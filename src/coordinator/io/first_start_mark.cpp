#include "coordinator/io/first_start_mark.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <utility>

#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"

namespace farheap::coordinator {
namespace {

/// Between making the file and filling it.
constexpr std::chrono::seconds kLongestMarking{2};

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

/// A copy has another inode, or else a later change time, which nobody can set.
std::string seal_of(const transport::Credentials& secret, ino_t inode, std::int64_t made_at) {
  const auto seal = secret.derive(fmt::format("first start {} {} {}", boot_id(), inode, made_at));
  return fmt::format("{:02x}", fmt::join(seal, ""));
}

}  // namespace

FirstStartMark::FirstStartMark(const std::filesystem::path& secret_file,
                               transport::Credentials secret)
    : file_(secret_file.string() + ".first-start"), secret_(std::move(secret)) {}

void FirstStartMark::write() const {
  std::ofstream output(file_);
  struct stat made{};
  if (!output || ::stat(file_.c_str(), &made) != 0 ||
      !(output << fmt::format("{} {}\n", made.st_ctime,
                              seal_of(secret_, made.st_ino, made.st_ctime))
               << std::flush)) {
    throw_errno("cannot write " + file_.string());
  }
}

// An empty object of shared memory is seen by every user of the machine, until it restarts.
std::string FirstStartMark::revocation_name() const {
  return fmt::format("/farheap-started-{:02x}", fmt::join(secret_.derive("started"), ""));
}

void FirstStartMark::revoke() const {
  if (spend()) return;
  const FileDescriptor revocation(::shm_open(revocation_name().c_str(), O_CREAT | O_RDONLY, 0444));
  if (revocation) ::fchmod(revocation.get(), 0444);
}

bool FirstStartMark::spend(Time now) const {
  std::ifstream input(file_);
  std::string made_text;
  std::string seal;
  input >> made_text >> seal;
  struct stat found{};
  if (::stat(file_.c_str(), &found) != 0 || ::unlink(file_.c_str()) != 0) return false;
  const std::int64_t made_at = std::strtoll(made_text.c_str(), nullptr, 10);
  if (seal != seal_of(secret_, found.st_ino, made_at)) return false;
  if (FileDescriptor(::shm_open(revocation_name().c_str(), O_RDONLY, 0))) return false;
  const Time made = std::chrono::system_clock::from_time_t(made_at);
  return found.st_ctime - made_at <= kLongestMarking.count() && now >= made &&
         now < made + kLifetime;
}

}  // namespace farheap::coordinator
