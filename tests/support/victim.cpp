#include "support/victim.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <iostream>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <utility>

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

// In a victim, this runs the role in place of the tests. Its input is the shared memory.
class RoleRunner : public ::testing::Environment {
  void SetUp() override {
    const char* const orders = std::getenv(kVariable);
    if (orders == nullptr) return;
    static std::string name;  // LeakSanitizer cannot see this stack if a task calls `exit`.
    std::uint64_t argument = 0;
    std::istringstream(orders) >> name >> argument;
    const VictimRole* role = roles;
    while (role->name != name) role = role->next;
    try {
      role->body(*map_progress(STDIN_FILENO), argument);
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
  const FileDescriptor memory(memfd_create("victim", MFD_CLOEXEC));
  if (ftruncate(memory.get(), sizeof(Progress)) != 0) throw std::runtime_error("no shared memory");
  progress_ = map_progress(memory.get());
  process_.emplace(cluster::ChildOptions{
      .command = {"/proc/self/exe", "--gtest_brief=1"},
      .environment = {fmt::format("{}={} {}", kVariable, role.name, argument)},
      .input_fd = memory.get()});
}

Victim::~Victim() { munmap(progress_, sizeof(Progress)); }

int Victim::wait() { return process_->wait(); }

const Progress& Victim::kill_when(const std::function<bool(const Progress&)>& due) {
  while (!due(*progress_)) {
    if (const std::optional<int> status = process_->poll()) {
      throw std::runtime_error(fmt::format("the victim ended by itself, with status {}", *status));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  process_->kill();
  return *progress_;
}

}  // namespace farheap::testing
