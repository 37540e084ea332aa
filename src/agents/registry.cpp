#include "agents/registry.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "agents/query_agent.hpp"
#include "agents/slice_agent.hpp"
#include "base/uncancellable.hpp"

namespace farheap::agents {
namespace {

constexpr const char* kEntryPoint = "farheap_register_agents_v1";

}  // namespace

void check_arguments(std::string_view arguments) {
  if (arguments.size() > kMaxArgumentBytes) {
    throw InvalidArgument(fmt::format("an agent's arguments take {} bytes, and the limit is {}",
                                      arguments.size(), kMaxArgumentBytes));
  }
}

bool is_built_in(std::string_view name) { return name == kQueryAgent || name == kSliceAgent; }

Registry::Registry()
    : factories_{{std::string(kQueryAgent), start_query_agent},
                 {std::string(kSliceAgent), start_slice_agent}} {}

void Registry::add(std::string_view name, AgentFactory factory) {
  if (name.empty() || factory == nullptr) {
    throw InvalidArgument("an agent needs a name and a factory");
  }
  if (!factories_.emplace(name, factory).second) {
    throw InvalidArgument(fmt::format("there is already an agent named {:?}; rename one", name));
  }
}

void Registry::load_plugin(const std::string& path) {
  // Without a slash, dlopen would search the library path instead of the working directory.
  const std::string file = path.find('/') == std::string::npos ? "./" + path : path;
  const Uncancellable uncancellable;
  void* library = dlopen(file.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): glibc keeps this message for each thread.
    throw InvalidArgument(fmt::format("cannot load the plug-in {:?}: {}", path, dlerror()));
  }
  void* entry = dlsym(library, kEntryPoint);
  if (entry == nullptr) {
    dlclose(library);
    throw InvalidArgument(fmt::format(
        "the plug-in {:?} does not define {}; build it against this version's farheap/agent.hpp",
        path, kEntryPoint));
  }
  try {
    reinterpret_cast<decltype(&farheap_register_agents_v1)>(entry)(*this);
  } catch (const std::exception& error) {
    throw InvalidArgument(fmt::format("cannot load the plug-in {:?}: {}", path, error.what()));
  } catch (...) {
    throw InvalidArgument(fmt::format("cannot load the plug-in {:?}: it threw an exception", path));
  }
}

std::unique_ptr<Agent> Registry::start(std::string_view name, std::string_view arguments) const {
  const auto found = factories_.find(name);
  if (found == factories_.end()) {
    throw InvalidArgument(
        fmt::format("this server has no agent {:?}, only {}; load its plug-in on every server",
                    name.substr(0, 100), fmt::join(names(), ", ")));
  }
  check_arguments(arguments);
  if (launcher_ && !is_built_in(name)) return launcher_(name, arguments);
  std::unique_ptr<Agent> agent = found->second(arguments);
  if (!agent) throw InvalidArgument(fmt::format("the agent {:?} refused its arguments", name));
  return agent;
}

std::vector<std::string> Registry::names() const {
  std::vector<std::string> names;
  names.reserve(factories_.size());
  for (const auto& [name, factory] : factories_) names.push_back(name);
  return names;
}

}  // namespace farheap::agents
