# What `cmake --install` lays out, and the Debian package that CPack makes of it.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/farheap)
install(TARGETS farheap EXPORT farheap-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/farheap TYPE INCLUDE)
install(EXPORT farheap-targets NAMESPACE farheap:: DESTINATION ${package_folder})
# A project that asks for an earlier release gets this one. CHANGELOG.md has its steps.
write_basic_package_version_file(farheap-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/farheap-config.cmake cmake/dependencies.cmake
              ${PROJECT_BINARY_DIR}/farheap-config-version.cmake DESTINATION ${package_folder})

# Paths are relative to the file itself, so the prefix may be chosen at install time, or moved.
file(RELATIVE_PATH includes_from_pkgconfig ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
if(FARHEAP_SANITIZE) # A program cannot link this library without the same sanitizers.
  set(sanitize_flag -fsanitize=${FARHEAP_SANITIZE})
  target_compile_options(farheap INTERFACE $<INSTALL_INTERFACE:${sanitize_flag}>)
  target_link_options(farheap INTERFACE $<INSTALL_INTERFACE:${sanitize_flag}>)
endif()
configure_file(cmake/farheap.pc.in farheap.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/farheap.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(FILES packaging/tsan-suppressions DESTINATION ${CMAKE_INSTALL_DATADIR}/farheap)
install(FILES LICENSE CHANGELOG.md TYPE DOC)
install(DIRECTORY docs/ examples TYPE DOC REGEX "/examples/CMakeLists.txt$" EXCLUDE)
install(SCRIPT cmake/relink_manual.cmake)
install(CODE "relink_manual([[${PROJECT_SOURCE_DIR}]] [[${CMAKE_INSTALL_DOCDIR}]]
                            [[${CMAKE_INSTALL_INCLUDEDIR}]])")

if(NOT FARHEAP_BUILD_APPS)
  return()
endif()
get_directory_property(folders SUBDIRECTORIES)
list(FILTER folders INCLUDE REGEX "/apps/[^/]+$")
foreach(folder ${folders})
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    get_target_property(type ${target} TYPE)
    if(type STREQUAL EXECUTABLE)
      install(TARGETS ${target})
    endif()
  endforeach()
endforeach()
install(FILES packaging/farheap-coordinator.service packaging/farheap-server.service
        DESTINATION lib/systemd/system)
install(FILES packaging/farheap.sysusers DESTINATION lib/sysusers.d RENAME farheap.conf)
install(FILES packaging/alerts.yml packaging/dashboard.json packaging/needrestart.conf
        DESTINATION ${CMAKE_INSTALL_DATADIR}/farheap)

if(PROJECT_IS_TOP_LEVEL)
  set(CPACK_GENERATOR DEB)
  set(CPACK_PACKAGE_CONTACT "The farheap developers")
  set(CPACK_STRIP_FILES ON)
  set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
  set(CPACK_DEBIAN_PACKAGE_SECTION database)
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
  set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers")
  # A memory server needs none of these. `farheap cluster up` and linking the library do.
  set(CPACK_DEBIAN_PACKAGE_RECOMMENDS
      "etcd-server, libabsl-dev, libboost-context-dev, libcsv-dev, libfmt-dev, libisal-dev, libssl-dev")
  if(FARHEAP_HAVE_IPSEC_MB)
    string(APPEND CPACK_DEBIAN_PACKAGE_RECOMMENDS ", libipsec-mb-dev")
  endif()
  set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst
                                         ${PROJECT_SOURCE_DIR}/packaging/prerm)
  set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
  include(CPack)
endif()
