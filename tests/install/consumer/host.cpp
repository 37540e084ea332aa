// Loads a module that uses farheap, runs it on a thread that is older than the module, and unloads
// it before the exit, at which farheap has a handler.
#include <dlfcn.h>

#include <iostream>

int main() {
  void* module = dlopen(MODULE, RTLD_NOW | RTLD_LOCAL);
  if (module == nullptr) {
    std::cerr << dlerror() << '\n';  // NOLINT(concurrency-mt-unsafe)
    return 1;
  }
  reinterpret_cast<void (*)()>(dlsym(module, "count_visit"))();
  dlclose(module);
}
