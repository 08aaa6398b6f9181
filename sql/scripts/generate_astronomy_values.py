"""Prints the expected values of AstronomyTest. It needs astropy and astropy-healpix.

Usage: python generate_astronomy_values.py > ../src/test/resources/org/australis/sql/astronomy-values.csv
"""

import numpy as np
from astropy import units
from astropy.coordinates import SkyCoord
from astropy_healpix import healpix_to_lonlat, lonlat_to_healpix

ORDERS = (0, 1, 6, 12, 20, 29)


def list_positions() -> list[tuple[float, float]]:
    """Returns positions at the poles, on both sides of RA 0 and of the polar caps' edge, and random ones."""
    random = np.random.default_rng(1)
    declinations = (-90.0, -89.9999, -41.82, -41.8, 0.0003, 41.8, 41.82, 89.9999, 90.0)
    edges = [(ra, decl) for ra in (0.0, 0.000001, 123.4, 359.999999) for decl in declinations]
    return edges + [(round(random.uniform(0, 360), 6), round(random.uniform(-90, 90), 6)) for _ in range(120)]


def print_values() -> None:
    print("ra,decl,order,index,center_ra,center_decl,longitude,latitude,separation,hms,dms")
    origin = SkyCoord(359.5, 89.5, unit="deg")
    for row_index, (ra, decl) in enumerate(list_positions()):
        position = SkyCoord(ra, decl, unit="deg")
        order = ORDERS[(row_index + row_index // 9) % len(ORDERS)]
        index = lonlat_to_healpix(position.ra, position.dec, 2**order, order="nested")
        center_ra, center_decl = healpix_to_lonlat(index, 2**order, order="nested")
        galactic = position.galactic
        angles = (center_ra, center_decl, galactic.l, galactic.b, position.separation(origin))
        hms = position.ra.to_string(units.hourangle, sep=":", precision=5, pad=True)
        dms = position.dec.to_string(sep=":", precision=4, pad=True, alwayssign=True)
        print(ra, decl, order, index, *(f"{angle.deg:.11f}" for angle in angles), hms, dms, sep=",")


if __name__ == "__main__":
    print_values()
