#include "support/victim.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.hpp"

namespace farheap::testing {
namespace {

constexpr const char* kVariable = "FARHEAP_TEST_VICTIM";
constinit const VictimRole* roles = nullptr;

Progress* map_progress(int descriptor) {
  void* const memory =
      mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) throw std::runtime_error("cannot map a victim's progress");
  return static_cast<Progress*>(memory);
}

// In a victim, this runs the role in place of the tests.
class RoleRunner : public ::testing::Environment {
  void SetUp() override {
    const char* const orders = std::getenv(kVariable);
    if (orders == nullptr) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::string name;
    int descriptor = -1;
    std::uint64_t argument = 0;
    std::istringstream(orders) >> name >> descriptor >> argument;
    const VictimRole* role = roles;
    while (role->name != name) role = role->next;
    try {
      role->body(*map_progress(descriptor), argument);
    } catch (const std::exception& error) {
      std::cerr << name << ": " << error.what() << '\n';
      _exit(1);
    }
    while (true) pause();
  }
};

[[maybe_unused]] const auto* const kRunner = ::testing::AddGlobalTestEnvironment(new RoleRunner);

}  // namespace

VictimRole::VictimRole(const char* role_name, Body role_body) noexcept
    : name(role_name), body(role_body), next(std::exchange(roles, this)) {}

Victim::Victim(const VictimRole& role, std::uint64_t argument) {
  const FileDescriptor memory(memfd_create("victim", 0));
  if (ftruncate(memory.get(), sizeof(Progress)) != 0) throw std::runtime_error("no shared memory");
  progress_ = map_progress(memory.get());

  std::string orders = fmt::format("{}={} {} {}", kVariable, role.name, memory.get(), argument);
  std::vector<char*> environment{orders.data()};
  for (char** setting = environ; *setting != nullptr; ++setting) {
    if (!std::string_view(*setting).starts_with("GTEST_")) environment.push_back(*setting);
  }
  environment.push_back(nullptr);
  std::string program = "/proc/self/exe";
  std::string quiet = "--gtest_brief=1";
  const std::array<char*, 3> command{program.data(), quiet.data(), nullptr};
  if (posix_spawn(&pid_, program.c_str(), nullptr, nullptr, command.data(), environment.data()) !=
      0) {
    throw std::runtime_error("cannot start a victim");
  }
}

Victim::~Victim() {
  kill();
  munmap(progress_, sizeof(Progress));
}

const Progress& Victim::kill_when(const std::function<bool(const Progress&)>& due) {
  while (!due(*progress_)) {
    if (int status = 0; waitpid(pid_, &status, WNOHANG) == pid_) {
      pid_ = 0;
      throw std::runtime_error(fmt::format("the victim ended by itself, with status {}", status));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  kill();
  return *progress_;
}

void Victim::kill() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  waitpid(std::exchange(pid_, 0), nullptr, 0);
}

}  // namespace farheap::testing
