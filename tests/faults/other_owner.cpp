#include "faults/other_owner.hpp"

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

cluster::ChildOptions plan(const cluster::LocalCluster& pool, const std::string& name,
                           const std::filesystem::path& commands,
                           const std::filesystem::path& output, std::chrono::milliseconds timeout,
                           OtherOwner::Opening opening) {
  constexpr std::array kOpenings{"open", "take-over", "ask", "after-silence"};
  const std::ofstream empty(commands);
  std::vector<std::string> environment = pool.client_environment();
  environment.push_back("FARHEAP_NAME=" + name);
  return {
      .command = {cluster::sibling_program("fault_test_owner"), commands,
                  std::to_string(timeout.count()), kOpenings.at(static_cast<std::size_t>(opening))},
      .environment = environment,
      .log_file = output};
}

}  // namespace

OtherOwner::OtherOwner(const cluster::LocalCluster& pool, const std::string& name,
                       std::chrono::milliseconds timeout, Opening opening)
    : commands_(pool.folder() / (name + ".commands")),
      output_(pool.folder() / (name + ".output")),
      process_(plan(pool, name, commands_, output_, timeout, opening)) {}

void OtherOwner::start(const std::string& command) {
  std::ofstream(commands_, std::ios::app) << command + "\n";
  ++started_;
}

std::string OtherOwner::answer() const {
  std::vector<std::string> answers;
  const bool answered = eventually([&] {
    answers = output();
    std::erase_if(answers, [](const std::string& line) { return line.starts_with("saved"); });
    return answers.size() >= started_;
  });
  return answered ? answers.back() : "no answer";
}

void OtherOwner::run(std::initializer_list<std::string> commands) {
  for (const std::string& command : commands) {
    start(command);
    if (const std::string text = answer(); text != "done") throw Error(command + ": " += text);
  }
}

std::vector<std::string> OtherOwner::output() const {
  std::vector<std::string> lines;
  std::ifstream file(output_);
  for (std::string line; std::getline(file, line) && !file.eof();) lines.push_back(line);
  return lines;
}

int OtherOwner::end_with(const std::string& command) {
  start(command);
  return process_.wait();
}

void OtherOwner::kill() { process_.kill(); }
void OtherOwner::pause() { process_.pause(); }
void OtherOwner::resume() { process_.signal(SIGCONT); }

}  // namespace farheap::faults
