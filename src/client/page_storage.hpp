// The memory behind a page of a scan.
#pragma once

#include <memory>
#include <string>

#include "base/mapping.hpp"

namespace farheap::client {

/// A large one goes back to the kernel when it ends, since `malloc` would keep it.
inline std::shared_ptr<std::string> make_page_storage() {
  return {new std::string, [](std::string* storage) {
            free_large(*storage);
            delete storage;
          }};
}

}  // namespace farheap::client
