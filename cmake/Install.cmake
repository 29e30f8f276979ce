# Installation, the CMake package of the strategy API, and the TGZ and DEB packages.
include(CMakePackageConfigHelpers)

add_library(strategy_api INTERFACE)
target_include_directories(strategy_api INTERFACE
                           $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
target_compile_features(strategy_api INTERFACE cxx_std_20)
target_compile_options(strategy_api INTERFACE -ffp-contract=off)

install(TARGETS lomond DESTINATION bin)
install(TARGETS strategy_api EXPORT lomondTargets)
install(DIRECTORY include/lomond DESTINATION include)
install(FILES python/lomond.pyi deploy/night.sbatch DESTINATION share/lomond)
install(CODE "set(build_directory \"${PROJECT_BINARY_DIR}\")" SCRIPT cmake/InstallService.cmake)
install(DIRECTORY docs/ DESTINATION share/doc/lomond)

# The build directory is a package too, so strategies build without an installation.
export(EXPORT lomondTargets NAMESPACE lomond::)
configure_file(cmake/lomondConfig.cmake . COPYONLY)
write_basic_package_version_file(lomondConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(EXPORT lomondTargets NAMESPACE lomond:: DESTINATION lib/cmake/lomond)
install(FILES cmake/lomondConfig.cmake ${PROJECT_BINARY_DIR}/lomondConfigVersion.cmake DESTINATION lib/cmake/lomond)

set(CPACK_GENERATOR TGZ DEB)
set(CPACK_PACKAGE_CONTACT "Lomond maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Exchange simulator and parity harness")
set(CPACK_PACKAGE_DESCRIPTION "Runs trading strategies on three paths and names the first divergent event.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "cmake, g++, make, python3")
include(CPack)
